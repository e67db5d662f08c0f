# A body that ff81bee6 took gets 413

**Open.** Found by a tester of the fixes, with the script `large_body_of_the_last_release_gets_413`.

**How it shows.** With 30 optional fields and the default settings, 600,000 records of one field each (5.4 MB) get 413, and 400,000 are taken. The refusal is deliberate and documented, but a shipper that does not split a batch on 413 can no longer deliver it. A larger `--max-body-size` lets it in.

**Cause, by reading.** [The bound on decoding](small-bodies-of-empty-records-take-gigabytes.md) charges 8 bytes for each declared field of each record, present or not.

**What was weighed.** The charge is true, since a batch has a full column for each field. To let one body past it would undo the bound. The mend is to leave out a column that has no value, which every reader of a batch would have to allow for. One record with every field would defeat even that. ff81bee6's reference gives 413 for a body that "would take over twice that once it is read", and this one takes 144 MB against those 64 MiB. So the mend was not built, and the changelog has the step for an upgrade.

**Test.** `a_body_within_its_limits_is_taken_however_many_fields_its_records_lack` is expected to fail.
