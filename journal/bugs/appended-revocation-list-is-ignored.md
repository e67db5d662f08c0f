# A newer revocation list after an older one was ignored

**Fixed.** Found by a tester of the operator's tools, with the scene `crl`. ff81bee6 has it too.

**How it showed.** After `cat new >> revoked.pem`, the log said "reloaded the credentials", and the revoked site stayed linked.

**The cause.** The verifier reads only the first list of each authority.

**The fix.** Lists are sorted by their numbers and then their dates, newest first. That holds for links, etcd and the commands.

**The test** is `the_newest_revocation_list_counts_wherever_it_stands_in_its_file`.

**The cost.** None.
