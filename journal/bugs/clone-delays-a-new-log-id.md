# A clone keeps a site on an old disk from getting its new log id, which prolongs the doubt

**Fixed.** The mistake was in what the simulator told the checker, and the product is unchanged.

Found by a sweep of the simulator.

**How it showed.** In seed 950181172 a site restarts on an old disk while there is no leader, and is then cloned. Its rule is UNCERTAIN with `lost_input` until a window after the clone stopped.
The checker allowed a lease and 3 s, which is 2 s less, and called that wrong. Nothing untrue was served.

**The cause.** The next leader hears two new processes, and believes neither while both run. Only when the clone stops, at 66.9 s, does it take the site's report and order the repair of its log.
No cut can name what was acknowledged under the old log id, so the rule is whole a window after that, at 77.0 s. To say SAFE sooner would name an untrue cut.

**The rule.** [The guarantees](../../docs/guarantees.md#what-is-not-promised) promise no trust within a window of a new log id. The simulator counted that window only from an id that came within a lease of the site's return.
It now also counts it from one that came within a lease of the end of a second process. A site that takes no new id gets no more time.
Under another timing the new leader believes the clone first. The guarantees allow a window after that too, but the simulator had not counted a lost majority among the faults that can make a clone believed.

**The test.** The plan `clone-and-an-old-disk-are-doubted-too-long` passes under 300 timings. `the_doubt_after_a_new_log_id_is_no_longer_than_it_has_to_be` shows that a longer doubt is still caught.
