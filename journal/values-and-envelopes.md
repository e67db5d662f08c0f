# One value in every format, and what logs are wrapped in

**The problem.** Each of these left a failing rule SAFE: `503.0` from pandas, Caddy's `["MISS"]`, an Arrow map, nginx's `502 : ` and `\xC3`, 1,000 objects with nothing between them,
and the files that Docker and Kubernetes keep.

| Input | Decision | Why not otherwise |
|---|---|---|
| `503.0` | A number matches by its value, and a string by its text | Treating `"1.10"` as `"1.1"` would merge two versions. The zeros are cut from the text, so a 20-digit id keeps every digit |
| A list | It is the one value that it holds, and unreadable if it holds different ones | The first or the last of `["MISS", "HIT"]` would be a guess, and joining them makes a value that no rule lists |
| `502, -` | The last status that an upstream gave | It was absent, since the client got no upstream's answer. But then a rule on upstream errors missed the worst requests |
| `\xC3` in JSON | Rewritten before parsing, in the pass that already mended lone surrogates | Rejecting it lets any visitor hide a request by one byte in its path |
| Concatenated objects | Read. A broken one spoils the rest of its line, whose records are counted as rejected | Reading across lines would let one cut line swallow the next. That is done only if the body's first object is indented |
| Docker and Kubernetes | `tail` knows the envelope by its exact form, and joins the pieces of a long line for each stream | With a flag, the default would go on accepting Docker's lines as records without fields |

A Docker line whose text fits no format is now rejected, where it used to count with only `log` and `stream`. `--log-format '$message'` takes any text.

## Shippers

Vector fills in `${…}` only behind a flag now, so its example reads the token through a secrets directory. Fluent Bit's has a parser of its own, which leaves `time` alone.
Neither program is in Debian 12 or conda-forge, so both examples are still untried. syslog-ng is, and its example runs in a test.
