# A capped link idled through turns that nobody used

**Fixed.** Found by a model testing the stores' bulk data. With `bytes_s` on a link and eight servers a site, inputs that need 30 s had not arrived after 120.

**Cause.** Each request booked the link at once, and a booking cannot be given back. A fetch that waited for its turn was ended as crawling and asked again, behind all the dead bookings.

**Fix.** A server books only a quarter of a second of the link at a time, or one request, and its other requests wait in its own queue by urgency. A fetch's clock stands while its source says that it is still working.

**Options.** One booking at a time would make each request on a fast link wait for the round trip to the server that hands out turns, which is 0.4 s on busy hosts. A central queue with cancellation needs new messages, and state that a dead server leaves behind.
A first patch told a working source by the kernel's count of bytes. The stream now notes the message itself.

**Tests.** The last two of `tests/store/test_pacing.py`.
