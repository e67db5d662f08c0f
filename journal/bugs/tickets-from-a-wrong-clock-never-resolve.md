# Tickets from a wrong clock never resolve

**Fixed.** Shown by `tickets_from_a_wrong_clock_never_resolve`. Found by the outside review of ff81bee6.

**How it showed.** A lone coordinator restarted a day ahead, and opened a ticket for each site. When the sites had put its time right, Alertmanager refused every request with those tickets.

**Cause.** They kept their starts, which lay in the future, and so ended there too, or before they began.

**Fix.** A leader dates no ticket or wait that it takes over later than now. Nothing is sent to Alertmanager with a start in the future, nor resolved there.

**Test.** `a_ticket_that_a_clock_dated_in_the_future_opens_and_ends_by_the_right_time`.

**Cost.** None.
