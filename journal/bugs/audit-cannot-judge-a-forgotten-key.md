# `audit` can neither confirm nor contradict the SAFE of a forgotten key

**Open.** It is what is left of two fixes. `audit` no longer gives a wrong verdict here, but it gives none.

Found by a tester who tried to break [the second of those fixes](audit-accepts-a-key-forgotten-too-soon.md).

**How it shows.** A silent key fires under `count()` with `below`, and is SAFE once `forget_after` is over. `audit` of that change exits with 3, whether the key was forgotten rightly or too soon.
[Promise C2](../../checks/promises.md) is 0 for a true change and 1 for a false one, and keeps 3 for a site or records that are away.

**The cause.** `audit` asks each site for the sums of one window. Those are 0 in both cases, and no site says when it last saw the key.

**What was tried.** At `010f926` both cases exit with 1, which [calls a true change forged](audit-contradicts-a-forgotten-key.md). The first fix made both exit with 0, which vouched for a false one.
Asking for earlier windows was weighed and not built. The log is seldom kept for as long as `forget_after`, and a key that was forgotten before `forget_after` was raised stays so, which would again call a true change forged.

**What is left to try.** A site could say when it last saw the key, and the cut could name the `forget_after` under which it was forgotten. That changes both formats.

**The test.** `the_safe_of_a_silent_key_is_confirmed_or_contradicted` is expected to fail.
