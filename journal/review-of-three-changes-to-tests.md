# A second reading of three changes to tests

Someone who wrote none of them asked whether each is as strict as what it replaced. Nothing had to be undone.

| Change | Verdict |
|---|---|
| 6566619e, in `writer/tests/uncounted.rs` | **Stricter about wrong answers.** A dropped field must now be missed after 30 minutes, where the test had demanded that it was not, and also at a site that never had a healthy record. One test became an expected failure, because the fix that it guarded was taken out for causing a false SAFE. Its assertions are unchanged, it expects the message of its last one, and the README listed it. |
| f92769d6, in 23 saved plans | **As strict as they were before compression.** Apart from `has_random_names`, no line differs: no seed, timing, bound or mark. The names keep their lengths, and random letters save under half, so they are sent as they are. Four plans keep long names that compress, which makes them easier than when they were saved. Three twins with random names had been saved beside them. |
| 6d60b428, in the test of damaged notes | **As strict, but it could pass without its fix**, and in a debug build always did. [It now fails without it](bugs/damaged-notes-test-fails-by-chance.md) in the profile that CI uses, which was seen. |
