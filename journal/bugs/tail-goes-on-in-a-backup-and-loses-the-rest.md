# `tail` went on in a backup, and lost the lines after it

**Fixed.** It goes on in the fullest copy.

Found by a tester of the connectors, as `tail_goes_on_in_a_backup_and_loses_the_rest`.

**How it showed.** While `tail` was down, the log was copied, grew, and was compressed. 100 lines of 400 were lost in silence.

**The cause.** The first file that held the cursor won, and plain files came first.

**The fix.** `Chain::fullest_copy` prefers a file that has all of another's lines and more.

**The test.** `the_compressed_log_is_read_and_not_an_earlier_backup`.

**The cost.** With two copies, a compressed one is inflated once more.
