# `audit` could neither confirm nor contradict the SAFE of a forgotten key

**Fixed.** It was what two earlier fixes had left: `audit` gave no wrong verdict here, but it gave none.

Found by a tester who tried to break [the second of those fixes](audit-accepts-a-key-forgotten-too-soon.md).

**How it showed.** A silent key fires under `count()` with `below`, and is SAFE once `forget_after` is over. `audit` of that change exited with 3, whether the key was forgotten rightly or too soon.
[Promise C2](../../checks/promises.md) is 0 for a true change and 1 for a false one, and keeps 3 for a site or records that are away.

**The cause.** `audit` asked each site for the sums of one window. Those are 0 in both cases, and no site said when it last saw the key.

**What was tried.** At `010f926` both cases exit with 1, which [calls a true change forged](audit-contradicts-a-forgotten-key.md). The first fix made both exit with 0, which vouched for a false one.
Asking for earlier windows was weighed and not built. The log is seldom kept for as long as `forget_after`, and a key that was forgotten before `forget_after` was raised stays so, which would again call a true change forged.

**The fix.** A site compares the keys of each beat with those of the beat before, and keeps a hash of each that has gone, for as long as its log has that beat.
So it can say whether it had a key at the cut's tick, even if the key has come back since. The SAFE matches if no site had it, and is contradicted if one did.
This needs no `forget_after`, so raising that cannot make a true change look forged, and neither the cut nor any stored format changes.

Reading the table as it is at the audit would not do: a forgotten key's slot may have been freed or taken again.

**After a restart.** That history was at first only in memory, so `audit` exited with 3 again once a site had restarted. The outside review of ff81bee6 pointed that out.
A site now appends each beat's new and forgotten keys to the file `silent-keys`, at 16 bytes a key, and rewrites it when it has doubled. The checkpoint would not do, since the beats after the last one would be lost.
The first beat after a start compares the saved keys with the table, which was not timed with many keys.

**What it leaves.** The history holds about a million forgotten keys for a table. The file is not synced, so `audit` gives 3 for the last seconds before a stop or a power cut.
It holds the leader to what the sites remembered. A site that itself forgot too soon would not be noticed.

**The tests.** `the_safe_of_a_silent_key_is_confirmed_or_contradicted`, which takes in the earlier fixes' test, and on real processes
`the_safe_of_a_forgotten_key_matches_and_its_site_denies_having_forgotten_it_sooner`.
