# A paced storm holds a short incident's end for a second minute

**Fixed.** Shown by `every_minute_holds_a_recovery_past_its_minute`. Found by a tester of the connectors.

**How it showed.** Under `updates = "every-minute"`, some resolutions reached on-call nearly two minutes late.

**Cause.** An incident that ended while its page was held back was sent as firing. Its resolution then counted as a new change, and was held back again.

**Fix.** The resolution of an incident that was over before Alertmanager took its page goes as soon as that has been shown.

**Test.** `an_incident_that_ends_while_it_is_held_back_is_not_held_back_twice`.

**Cost.** A paced storm with many such incidents notifies more often.
