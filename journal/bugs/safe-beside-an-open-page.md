# A failing customer was SAFE for a moment beside its open page

**Fixed.** Found by the simulator, with seed 7629 of `--distinct --dense`.

**How it showed.** A customer was FIRING, and then UNCERTAIN while a site came back on an empty disk. As the loss left the window, it was SAFE for 0.5 s, with its value across and its page open.

**Cause.** The status and the page each have a run of the page machine. On one partial finding the status's run was back and ended its spell, while the site's hole kept the page open. Clients were told nothing of that, since the partial finding was already back. The next whole cut was across, and the status waited out `for` as for a new failure.

**Fix.** The leader remembers that only a partial finding has ended the spell. If the page is still open at the next whole cut, the spell goes on unless that cut is back.

**What failed.** The first fix kept the spell itself until a whole cut. The search of all histories of three sites showed that it could then be held for another site, and keep the page open.

**What is left.** That is not stored, so a takeover between the two findings gives the SAFE as before.

**What was weighed.** UNCERTAIN whenever a page is open beside a status with no spell. That would also cover a customer that returns between its limit and `recover_at`, whose SAFE is true of the acknowledged records, and would make a healthy fleet UNCERTAIN.

**Test.** The plan `key-is-safe-beside-its-open-page`, which has lost its mark.
