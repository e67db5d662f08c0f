# Stored sums cleared a culprit that was lost before a takeover

**Fixed.** Found by the three tests of `pages::whole_day`, and caused by 92d6f255.

**How it showed.** One of four failing sites was lost, the lead changed, and the others recovered. The page resolved although a site at fault could not be seen.

**Cause.** The new leader now had that site's sums from the store, and the others' good records diluted them.

**Fix.** No sums from the store clear a site that had a part in an incident. **Cost.** Such a page waits for its site, as it did at ff81bee6.

**Test.** Those three, unchanged.
