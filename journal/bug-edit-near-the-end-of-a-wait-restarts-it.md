# An edit in the last seconds of a key's wait can start that wait again

**Open.** It is shrunk but not traced. It was found too late for a change to the protocol to be tested, so no fix has been tried. `e27d5a00` has it too.

Found by a sweep of the simulator.

**How it shows.** In seed 960077537, a key had been across for 48 s of a `for` of 50 s when its rule's `max_groups` was edited. No node failed. The rule was `filling` for a second, and the key's wait was then dropped,
although every finding had been across. That puts its page off by 49 s. The contract says that a wait survives such an edit. The site was 200 ms away, and 4 of 12 timings fail.

**The cause** is not known. It has not been tried on real processes.

**The test.** The plan `edit-near-the-end-of-a-wait-restarts-it` is marked as a known failure.
