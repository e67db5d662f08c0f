# A key that was not watched was answered with a finding that it is not across

**Fixed.**

Found by reading. Who read it was not recorded.

**How it showed.** A site's table was full, and it turned away a customer whose requests all failed. Asked for by name, that customer was UNCERTAIN with `too_many_groups`, as it must be.
But the answer also had `"partial": {"across": false}` and named a cut, at which the customer was across. It was found by reading, since the checker does not judge the cuts of such answers.

**The cause.** A key that has no change of its own borrows its rule's partial finding. That speaks only for the keys that are watched.

**The fix.** If a flood is the only doubt in the key's region, and the key is among those that are not watched, the answer has no partial finding and names no cut. That was already so while the rule fired.
[The rule's own finding](own-finding-leaves-out-unwatched-keys.md) was mended later, and with it such a key's answer while its region has another doubt too.

**The test.** `a_key_that_had_no_room_is_not_answered_as_not_across`, which fails without the fix.

**What it cost.** Nothing.
