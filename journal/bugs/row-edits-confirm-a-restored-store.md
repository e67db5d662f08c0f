# Edits of rows confirmed a restored store

**Fixed.** It was never released.

**Found by** a tester of the operator's tools, with `row_edits_confirm_a_restored_store`.

**How it showed.** A backup was put back while the sites were out of reach, and 300 edits of rows came first. The sites then took the backup's rule without a word, and it was SAFE over the true limit.

**Cause.** A store lists 256 editions, and takes any from before those for known. Since every row makes an edition, that soon covered the lost one.

**Fix.** The list is shortened in that way only once half of the sites follow the term, and none has an edit that the store lacks. Until then it grows.

**Test.** `edits_of_rows_before_the_sites_are_heard_neither_confirm_a_backup_nor_put_a_sound_store_in_doubt`.

**Cost.** After over 2,048 edits in a term that most sites have not heard of, a sound store counts as behind, and needs `store confirm`.
