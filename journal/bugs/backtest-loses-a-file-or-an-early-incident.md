# `backtest` refused a file for one cut line, and hid early incidents

**Fixed.** Found by the outside review of ff81bee6. They are the leads about `backtest` under "Input means what its source meant".

**How it showed.** One cut line refused a whole OTLP file. One rule's long window hid another's early incident.

**Cause.** A line that could not be decoded ended the reading. The replay began once the longest window was full.

**Fix.** Such a line counts as malformed. Logs are replayed once for each length of window, and each rule's changes come from its own replay.

**Test.** `a_cut_line_of_a_collectors_file_costs_only_itself` and `one_rules_long_window_hides_no_early_incident_of_another`.

**Cost and limits.** One more replay for each length. Costs, delays and broken promises are still those of the time after the longest window.
A third lead, a broken promise reported for a right `out_of_domain`, did not repeat on ff81bee6 in random logs over several formulas, waits and groupings.
