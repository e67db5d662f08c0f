# A whole configuration with Windows' line ends was refused

**Fixed.**

**Found by** the outside review of ff81bee6, with `whole_configuration_with_crlf_is_refused`.

**How it showed.** `rules apply` said "carriage return must be followed by newline" of a file in which each one was.

**Cause.** A heading began with its line feed, so the file before it ended in a bare carriage return.

**Fix.** A heading begins with the whole line end. No stored configuration changes its meaning, since none could have had that.

**Test.** `a_whole_configuration_means_the_same_with_the_line_ends_of_windows`.

**Cost.** None.
