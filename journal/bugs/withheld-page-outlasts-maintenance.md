# A partial finding that is across has no page, just after a maintenance

**Fixed.** Found by the simulator, in seed 6300200128 of `--gaps`. It has not been shown on real processes.

**How it shows.** A key is compared with its own past, in which one site was restarting. The other site stays away after its maintenance has ended. For 6 s the key's partial finding is across, and nobody is paged.

**Cause.** It is not traced. Only the two absences take the key across, so the page may be rightly withheld, and either the finding or the checker wrong.

**Fix.** It went with the changes to withheld pages between `52c5fd7d` and `d254b763`.

**Test.** The plan `withheld-page-outlasts-maintenance` failed under 8 of 12 timings before those, and passes under 300 after them.
