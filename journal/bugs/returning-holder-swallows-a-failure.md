# A holder that returns just as other sites fail swallows their page

**Open.** Found by the simulator, in seed 6100000178 of `--never-whole`, once [its checker](../judges-that-excuse-less.md) no longer excused every failure that meets a holder's return.

**How it shows.** A key's incident has waited for one site for two minutes. Two other sites begin to fail, and 2 s later that site returns well, while a fourth is missing.
The first cut with the holder is across without it too. The old incident resumes, and nobody is paged for the new failure.

**Cause.** It is not traced. That first cut seems to count as a relapse.

**Test.** The plan `returning-holder-swallows-a-failure` is expected to fail.
