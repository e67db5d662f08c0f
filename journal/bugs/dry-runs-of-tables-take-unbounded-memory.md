# Dry runs of tables took any amount of memory

**Fixed.**

**Found by** the outside review of ff81bee6, with `dry_runs_of_tables_take_unbounded_memory`.

**How it showed.** Forty dry runs of a file of 64 MB, with the read token, took a coordinator to gigabytes.

**Cause.** Each body was read whole before its call waited for its turn, at the leader and in a standby's relay. A caller that hung up also gave up its turn while its file was still being parsed.

**Fix.** Bodies are charged as they arrive, against 288 MiB for edits and as much for dry runs, before the call is served or relayed. One that finds no room frees what it had, is read to its end, and gets 503. A dry run keeps its turn until its work is done, and downloads of tables are written one at a time.

**Test.** `a_crowd_of_uploads_holds_no_more_than_the_room_and_some_get_through`.

**Cost.** Large dry runs that come together may have to ask again. The commands do that by themselves.

**Considered.** Charging the declared length in advance. A reader could then hold all the room by sending a header.
