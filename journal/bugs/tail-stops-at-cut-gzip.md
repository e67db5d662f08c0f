# `tail` sends nothing more once a part of a gzip log is cut short

**Fixed.** This covers `tail_stops_at_cut_gzip`.

Found by the outside review of `010f926`.

**How it showed.** nginx writes one gzip member for each flush. After one was cut short, 5,000 failing requests were logged, none was counted, and the rule stayed SAFE.

**The cause.** The reader began the damaged member again each time that the file grew, and failed at the same place.

**The fix**, in `tail/gzip.rs`. A member is first checked. One that is not whole is read only up to the next header, less any zeros before that,
and the reader then warns and goes on there. Skipping ahead only after an error would not do: until it fails, the decoder takes the next member's bytes
for references to earlier text, and can repeat lines. The half line at the cut is sent by itself, so the site counts it as rejected.

**The test** is `a_gzip_member_that_is_cut_short_costs_only_its_own_last_lines`, which cuts at many lengths, with and without zeros, and restarts.

**The cost.** A compressed log is inflated twice.
