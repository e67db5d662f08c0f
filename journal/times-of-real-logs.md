# The times of real logs

**The problem.** A record whose time could not be read counted as new. Apache's `%t` has brackets, so 5,000 good requests from an hour before took a rule
from FIRING at 1.0 to SAFE at 0.0196, with no warning. HAProxy's times have no zone and CloudFront's no date, so the backtest refused both logs.

## A time that cannot be read

| It could | But |
|---|---|
| count, as before, and add to `unreadable` | a backlog then resolves a page, and the count only explains it afterwards |
| be rejected | rejected records open a ticket, and the rule stays SAFE meanwhile |
| **be late** | chosen: a site whose records are mostly late cannot be SAFE, and the answer names the field |

A record with no time at all still counts, since shippers of fresh events often send none. Where nobody named the field, `time` may be a duration, as in `"time": 0.012`,
and is then taken for no time. `01/04/2027` and zones such as `CST` have several meanings, and are not read.

## A time without a zone

HAProxy writes its machine's local time, and a site usually runs on that machine or beside it. So the site's zone applies, and not UTC, in which a log from Oslo would be
fresh for an hour too long. If the zones differ after all, every record is either old or over ten minutes ahead, and both are late, so the mistake shows at once.
A backlog that is as old as the zones are apart would pass, but only at a site that has been turning away all its fresh records.
In the hour that comes twice, the instant nearer to now is meant. W3C logs are in UTC by their standard.

## Logs that date a request by its start

With `max_age = "30s"`, a request that timed out after 60 s is late when it is logged, so the failures alone are lost. The guide used to ask for a `max_age` over the longest request.
That has no bound for downloads and streams, and lets as long a backlog pass. Guessing the field by its name does not work either, since `duration` is milliseconds
in Envoy and seconds in Caddy. So the file names `duration_field` and `duration_unit`.

## The backtest

It had a reader of its own, which found each line's time before the site's decoder saw the line. So it lacked whatever the decoder learned, such as arrays and byte order marks.
It now gives whole bodies to that decoder.

It also imitated lateness from the order of the lines, and so [one line from the future](bugs/backtest-one-future-line-drops-the-rest.md) made the rest late. A file does not say when its lines were written:
a first line an hour ahead and a backlog after a sound first line are the same bytes. Refusing such a file would refuse most logs of Apache. So each record counts at its own time,
which leaves out no failure, and a warning counts those that a site would have turned away. The file is read twice, and only records that come before their turn are held in memory.
The price is that a backtest no longer shows a rule UNCERTAIN for late records.
