# An event stream goes on after its token is withdrawn

**Fixed.** This covers `stream_outlives_its_token`.

Found by the outside review of `010f926`.

**How it showed.** 15 s after the read token was replaced, a stream that had been opened with it was told of a customer that fired.

**The cause.** A token was checked once, when the request's head arrived. A request whose body came slowly outlived its token in the same way.

**The fix**, in `net/src/security/guard.rs`, is for every route that needs a token. The token is checked again at each reload, until the answer has been sent.
A request then gets 401, and a streamed answer is broken off. Streams with other tokens go on.

**The test** is `a_stream_ends_when_its_own_token_is_withdrawn`. **The cost** is a copy of each request's headers.
