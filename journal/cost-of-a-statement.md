# What one statement costs

**The problem.** The outside review's benchmark of the leader had it take 0.55 to 0.8 µs to decode and enter a statement. In a storm, the codec, the book and their sorting and allocating were two thirds of the driver's samples.
Of its memory, 44% was untraced.

All figures here were taken on busy cores of a virtual machine, where the same run varies by a third. Two cores differed by half, too. So the totals are of two builds that shared one core at once, and small gains are from the ratio to a part that had not changed.

## How it was measured

A program that is not in the tree was built from the codec's and the book's files alone, in 12 s. It plays the transcripts of real streams as a standby does, and hashes every frame, every tally and all that it encodes again. Each design gave the same hashes.

| Transcripts | Statements | In a frame | Of |
|---|--:|--:|---|
| Quick | 3.4 million | 75 | One rule with the 3 s deadline, 200 sites, a storm of 4,000 keys |
| Ten | 1.7 million | 140 | The target's ten rules on real processes, 40 sites |
| Slow | 31 million | 2,200 | One rule with a `for`, 400 sites, a storm of 12,000 keys |

## The roofline

A miss of the cache took 180 to 340 ns here, or 10 to 13 ns when many overlap. A changed row has about 13 binary decisions of 30 instructions, and five branches that no processor can foresee.

| For each changed row, with the same bytes | ns |
|---|--:|
| Decisions and branches | 70 |
| Two lines of the codec's statements, and its place in the order | 35 |
| Six lines of the book | 70 |
| A frame's 400 lines of chances, shared by 75 rows | 65 |
| **The least, in a long frame and in a short one** | **175, 240** |

[The first estimate](leaders-cost.md#the-roofline) left out that a stream's whole state has left the cache by its next frame. Most frames are short.

## Time

In ns for each statement, before and after. The bytes are the same, which a test now pins.

| | Quick | Ten | Slow |
|---|--:|--:|--:|
| Decoding | 694, 413 | 629, 434 | 206, 168 |
| Entering | 379, 230 | 290, 207 | 250, 225 |
| **Both, as a part of what they were** | **0.60** | **0.70** | **0.86** |
| The same on a slower core | 0.66 | 0.73 | 0.89 |
| Reading a directive | 227, 221 | 228, 235 | 91, 86 |
| Tallying a bucket that has changed | 128, 99 | 115, **171** | 135, 114 |

Half of the slow rule's statements are empty replies. A site encodes in about two thirds of the time. The slower tally of the ten rules was not traced.

| Each change, on top of those before it, for the quick rule | Gains |
|---|--:|
| The coder is compiled for each way, a row's sums are changed in place, and a signed number has one search for its chances | 26% of decoding |
| An entry is one line of the cache, and a short frame's batches go across the shards | 18% of entering |
| Chances are found through a table that can be fetched ahead, a frame makes a third fewer allocations, and moves between classes are fetched ahead | 16% of decoding |
| Only the lines that a statement changes are fetched | 10 to 17% of entering |
| All chances are fetched for every frame | 10% of decoding |
| All of a stream's statements are fetched for a dense frame | 4% |
| A decision that is branched on anyway is branched on first | 4% |

**What stands in the way.** A short frame still takes 2.7 times the least on that core, and a long one 2.2 times. No line has over 8% of the profile.
The roofline has no term for the page tables: a fetch of a line whose page is not in the TLB held the processor for up to 130 ns.

## Memory

A sampling allocator traced the heap of a leader with 200 sites, 40,000 customers and 3.7 million statements, after a storm. It had 679 MB in use, where the process had 812 MiB.

| | MB | Grows with | Now |
|---|--:|---|---|
| Hash tables of statements: the book's pages, and the codecs' places | 181 | statements | From 44 to 80% full, in place of 33 to 75%, and the size of the allocator's blocks |
| Chances | 176 | streams: 88 kB each | One block, with 3 bytes for a chance and only as many as a value has |
| The codecs' statements | 94 | statements | The same |
| The book's entries, with their sets of sites | 57 | buckets | 64 bytes in place of 192, and 128 more while a key is pushed or fires |
| Transcripts | 33 | streams | The same |
| Watches | 26 | keys that are across | The same |
| Lists of directed buckets | 25 | buckets × streams | Two bytes for each, in place of four |
| Links, the store, charts and all else | 87 | | No item has over 9 |

So nothing large lay outside the monitors. The chances had been undercounted by half, and the allocator adds a quarter. Eight workers add about 15% to that.

| Resident MB of the codecs and the book | Before | After |
|---|--:|--:|
| Quick | 35 | 21 |
| Ten | 44 | 33 |
| Slow | 296 | 239 |

**The goal of 4 GiB for 59 million statements is not met.** By these parts, the target's 11.8 GiB become about 9. That is an estimate, and was not run.
A statement takes 24 bytes in the book and 30 in its codec, which is 3 GiB before any bucket, stream or key. So the goal needs one copy, or far fewer statements.

## What lost, or was not built

| Option | Outcome |
|---|---|
| Fetch only as many chances as a short frame has bytes for | Decoding took 10% longer than when all are fetched |
| A general hash table for the chances | It cannot be fetched ahead by address, and misses were a quarter of the decoder's loop |
| Build the runs of the directed list anew for each request | A directive took twice as long. They are changed in place, which still costs a tenth more than the plain list |
| Totals of a pushed key in 256 bytes, with sums of 128 bits, fetched amid other work | The slow rule's statements were entered up to a quarter more slowly than before any change, since a frame touched so many pages. It is in the commit "Give each bucket of the book one line of the cache" |
| Other bytes, such as tables of whole numbers in place of binary decisions | Not built. The decisions are under a third of the time, so no coder buys a factor of two |
| Huge pages | Not tried again. With overlapping misses they gain a fifth on a table of 256 MB, and fresh memory takes four times as long |
| Pages without ids, in 8 bytes | Not built. It would spare 12 bytes a statement, but the rows of rules with three or four sums would need a second table |
| One copy of each statement | Not built. The codec is ahead of the book by the ticks that wait, and outlived by it when a stream ends |
