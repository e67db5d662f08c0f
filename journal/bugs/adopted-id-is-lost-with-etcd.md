# An incident pages Alertmanager again if etcd is lost a second time

**Open.** No fix has been tried, and CI has no test of it.

**How it shows.** An incident goes on through the loss of the store, and its page keeps its old id in Alertmanager. A minute later all of etcd is wiped while the coordinators keep running.
They put their copy of the store back. The page is then sent under its own id, so Alertmanager holds two and notifies again.

**The cause,** from reading: the adopted id is only in the pager's notes, which are not put back with the copy.

**To see it.** `python3 checks/promises.py --seed 8103 --duration 150 --trial disasters` fails in `each_group_and_partial_finding_is_paged`, as it did in both of two runs.
That judge first called every adopted id a fault, which hid this one among 27 complaints.
