# Absences in a row open or end pages on still data

**Fixed.** The simulator found these with `--still`.

**How it showed.** Two restarts at once paged a keyed low count. A site that was back for a second between two absences resolved a total of negative records. An edit as sites left paged a calm key.

**Cause.** The first two saw a fall that never was, since the totals that it was measured from lacked a site. In the third, a site whose stream was new had yet to lend its floor again.

**Fix.** A fall is measured from the totals of the site that left first, and those always have that site. A negative part never falls. Floors outlive a return or an edit for two minutes.

**What failed.** The second was first put down to a lost stand-in. Printing the stand-ins showed that it was there, and had been shrunk.

**Test.** The plans `still-two-restarts-page-a-low-count`, `still-negative-total-resolves` and `still-edit-beside-an-absent-site-pages`.
