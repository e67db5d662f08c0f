# A switch restarts the wait of a key with its own limit

**Fixed.** The outside review of ff81bee6 found it, with the script `switch_restarts_the_wait_of_a_key_with_its_own_limit`.

**How it showed.** A key with a row paged a whole `for` late after a new version took over.

**Cause.** The wait was handed over with the fingerprint of the default limit.

**Fix.** It keeps the fingerprint that the incoming version gave it.

**Test.** Only the script shows it. The stories' stage has no tables.
