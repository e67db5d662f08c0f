# The checker takes a page for its alert's state

**Fixed.** Found by [fresh seeds](../sweeps-of-every-kind.md), in 9 of 11,260. It is the checker's mistake in the four that were traced.

**How it shows.** The checker says that a key is SAFE although it "was firing, and is not back", or FIRING although "its `for` was not over".

**Cause.** A page can now be kept after its alert has recovered, or be withheld while it fires. `findings.rs` still read a status's `incident` as the state of the alert.
So it misses a recovery whose page was kept, and calls the next wait of `for` a wrong SAFE. It also sees a recovery where a withheld incident was only held.
At `e110ca23` those four plans give the same statuses up to that instant, with other incidents, and pass.

**Fix.** The checker asks the record of the run where an incident cannot tell.
A held alert may have recovered only if a site was on maintenance, and the value may have been back without that site for `keep_firing_for`.
An alert that fired with no incident may have recovered in a blind spell only if the ledger says so, and it need not have.

**Tests.** The plans `6300101046-dense` and `6300101180-dense` have lost their marks. `a_held_incident_hides_no_recovery_unless_a_site_was_on_maintenance` takes the maintenance out of a story's record, and the complaint must return. It used the first plan's record until 255e85b4 took the case out of that.

**Two more seeds.** Seed 7710084 of `--dense` was the first of those complaints, and passes since that fix. Seed 7710025 seemed to fire 1.8 s before its `for`, with the same statuses as at f9bd6531.
For 3 s after a rollback the checker forgot that an alert had fired with no incident, and took its next blind spell for a recovery. It now keeps that: see the plan `checker-withheld-page-meets-a-rollback`.
