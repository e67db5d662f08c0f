# The test of a store with damaged notes failed now and then

**Fixed.** The test was wrong, and the product has not changed.

Found by the test itself, when it failed on a busy machine.

**How it showed.** On a busy machine, `a_store_that_is_damaged_among_its_notes_is_refused_with_what_to_do` found that the coordinator started on the damaged file.

**The cause.** The test stopped the coordinator as soon as the note's bytes were in the file. The process often ends before it has closed the file. If the note was only in the last commit, redb then took the damage
for a torn write, and started on the commit before, which was whole. Stopping the process by hand at that moment showed the same.

**The fix.** The test makes two edits first, so that both commits have the note. It does the same damage, and asks for the same refusal.

**Review.** That was as strict as before, which was not strict enough. After a stop that had not closed the file, the next start checks all of it and refuses it, with or without the fix that the test is for. So does any start in a debug build.
The test now kills the coordinator after one edit, and closes the file itself. Only the fix can then make it pass.

A second reader found that form as strict: it does the same damage and asks for the same refusal. Without its debug assertions, redb behaves in the tests as it does in a release.
