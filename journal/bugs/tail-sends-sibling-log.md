# `tail` sends another log that is named like a rotation

**Fixed.** A first start follows only the log. A file is taken for a missed rotation only if it was made after the log was last seen, and is not a port's log with rotations of its own. `another_log_whose_name_ends_in_a_port_is_not_sent_however_the_two_are_rotated` tests it. See [following a log](../tail.md#a-log-only-grows).

## As it stood at 1a9b12ab

It was open.

Found by a tester of the clients and connectors, on real processes. `010f926` has it too.

**How it showed.** A server wrote `access.log` and `access.log.443`, and `tail` was given the first. It sent the new lines of both with no warning, and a rule fired falsely.

**The cause.** A rotation is known by its name: the log's, and then a number or a date. At its first start `tail` follows the newest one, since a server may still be writing to it. Later it takes a new one for a file that was the log while it was not looking.

**What was tried.** A number from 80 to 65,535 was taken for a port and not for a rotation. That mended this case, and lost the lines of logs whose rotations are numbered upwards: `copytruncate_at_any_moment_of_a_survey_doubles_nothing` and
`a_rotation_with_a_high_number_is_followed_while_one_of_the_servers_writes_on_to_it` failed. It was undone. The second of those has the same names, lines and order of writes as this case, and there the lines must be sent. A flag that gives the names of the rotations would tell the two apart.

**The test.** `another_log_whose_name_ends_in_a_port_is_not_sent`, which is expected to fail.

**What to do meanwhile.** Give the other log a name such as `access-443.log`, or a directory of its own.
