# Every key stayed in doubt after a long list of unwatched keys had become short

**Fixed.** It came with [the longer lists](flood-at-several-sites-doubts-all.md), and was never released.

Found by reading. Who read it was not recorded.

**How it showed.** It was found by reading, and then shown in a story. A site's list of unwatched keys passed 32,768 and fell back. Every calm key stayed UNCERTAIN for as long as that site turned any key away.

**Cause.** A leader of the release before takes such a list to mean every key, as does one that holds a million hashes already. The site went on sending only changes, which say nothing to such a leader.

**Fix.** The site sends the whole list when it has become short again. That costs up to 128 KiB each time.

**Test.** `a_list_that_was_too_long_for_the_leader_is_sent_again_once_it_fits` in the stories.
