# A shipper with digests that began its numbers again got 409 for ever

**Fixed.** Read in the code by a tester of the fixes, as a lead with no script.

**How it showed.** ff81bee6 took such a shipper's batches again once its key had been forgotten. The site now refused them until their numbers had caught up.

**Cause.** Each such shipper's last batch is kept for good, and also counted as overtaking lower numbers.

**Fix.** Beyond the time that keys are kept, a lower number is a new batch. If it says that it was first sent before then, it gets 410.

**Test.** `a_shipper_may_begin_its_numbers_again_once_its_key_has_been_forgotten`.

**Cost.** None.
