# Readers that took no answers exhausted the leader's memory

**Fixed.** Its reproduction is `readers_exhaust_memory`.

Found by the outside review of `010f926`.

**How it showed.** While 10,000 groups fired, 2,000 connections asked for the list and read nothing. The leader reached 2.5 GiB.

**Cause.** Each answer was built whole and held by its connection for 30 s. A fresh event stream likewise held a list of every current status.

**Fix.** Every HTTP server keeps its large answers in one `Unread` of 128 MiB, and hands them to their connections 16 KiB at a time. When that is full, the answer that has gone unread for longest is dropped and its connection ends. Making new readers wait would have let the stalled ones lock out the rest. The beginnings of streams are kept in the same way, and a stream writes 32 KiB at a time.

**Test.** `readers_that_take_nothing_hold_a_bounded_memory_and_keep_nobody_else_from_reading`, in `net/tests/http.rs`.

**Cost.** One more copy of each large answer.
