# A webhook that one leader lacks keeps its page open for good

**Fixed.** Shown by `rolling_in_a_webhook_strands_its_page`. Found by a tester of the connectors.

**How it showed.** A webhook was added one coordinator at a time. It was paged, a coordinator with the old flags then led, and the incident ended. The webhook never got the resolution.

**Cause.** A leader forgot every receiver that its flags lacked, and the next took it for a new one.

**Fix.** For a week the checkpoint keeps the alerts that such a receiver may hold open. If it comes back, it gets the ends of those that no longer fire.

**Test.** `a_webhook_that_one_leader_lacked_gets_the_end_of_its_open_page_and_no_incident_from_meanwhile`.

**Cost.** Removing a webhook during a storm keeps checkpoints larger for that week.
