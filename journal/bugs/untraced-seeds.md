# Eight fresh seeds failed

**Fixed.** They failed among the seeds 900000000..900018000, at `cffdabc`: three gave a wrong answer, and five were late. Each has since been traced, and has a file of its own.
The last, 900003299, was [a jammed site that held up a lone coordinator's clock](jammed-site-holds-up-the-clock.md). That plan passes, but a rare timing of it is still 43 ms late.

Found by a sweep of the simulator.
