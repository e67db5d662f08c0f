# An incident pages Alertmanager again if etcd is lost a second time

**Fixed.**

**How it shows.** An incident goes on through the loss of the store, and its page keeps its old id in Alertmanager. A minute later all of etcd is wiped while the coordinators keep running.
They put their copy of the store back. The page is then sent under its own id, so Alertmanager holds two and notifies again.

**The cause.** The adopted id was only in the pager's notes, which are not put back with the copy.

**The fix.** A page that has adopted an id names its own in the annotation `current_incident`. A leader with old notes asks Alertmanager what fires before it sends anything, and so learns the adoption again.
No other incident may adopt such a page. Putting the notes back too would need every standby to hold a copy of them. If Alertmanager takes over a second to answer, the page still goes under its own id: it may be a new one, which cannot wait.

**The tests.** `an_adopted_id_outlasts_the_notes_and_the_next_incident_still_pages` and `an_incident_that_begins_just_as_the_notes_are_lost_does_not_adopt_the_page_of_the_last`.

**How it was found.** `python3 checks/promises.py --seed 8103 --duration 150 --trial disasters` failed in `each_group_and_partial_finding_is_paged`, in both of two runs.
That judge first called every adopted id a fault, which hid this one among 27 complaints.
With the fix, one run of it held.
