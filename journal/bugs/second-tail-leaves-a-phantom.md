# A second `tail` of one log left an entry that blinded the site

**Fixed.** Found by a tester of the fixes, with `namesakes twice long`.

**How it showed.** An operator ran another `tail` on the same host and log, with its own `--state`, and ended it. Two minutes later `NAME` was down, and the site's rules were UNCERTAIN until it was retired.

**Cause.** [A fix for clones](cloned-servers-are-one-source.md) told shippers of one name apart by their `--state`.

**Fix.** They are told apart by their log: the boot, the device and identity of the folder that it really lies in, and its name there. Two that read the same log are one source, since either sends all of its lines.
If the log is missing at the start, or its file system has no times of birth, the `--state` decides as before.

**What was weighed.** The boot and the name alone would join containers that have one host name. The log's own inode changes at each rotation.

**Tests.** `a_second_tail_that_is_run_for_a_moment_leaves_no_entry_behind`, now on real processes, and `only_the_same_file_of_the_same_folder_is_the_same_log`.
`a_dead_tail_is_missed_beside_another_of_its_name` had two `tail`s of one file stand for clones. They now have a file each, under the same path.

**Cost.** Two containers of one host name that mount different single files at one place in a folder that they share are one source.
