# A pause of `scrape` during a reading paged for a surge

**Fixed.** Found by the outside review of a8ed07c0, with the script `pause_of_scrape_during_a_reading_pages_for_a_surge`.

**How it showed.** After a pause of 9 s, a steady 100 requests a second read as 130.

**Cause.** A page was dated by the end of its fetch, however long that took. Dating it by the start would be as wrong for a pause that comes before the request.

**Fix.** A page that took over 1.5 s longer than the one before has no known time, and is asked for again.

**Test.** `a_page_that_was_held_up_is_asked_for_again_and_an_exporter_that_stays_slow_is_read`, and the drawn faults beside a real Prometheus.

**Cost.** An exporter that is slow from the start, or becomes so, is read one page later.
