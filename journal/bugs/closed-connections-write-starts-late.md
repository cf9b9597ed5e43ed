# A pipelined write can start long after its connection was closed

**Found by** the third tester of clients, before 0.6.0 was released.

**How it showed.** With its range down, a client sent `GET k` and `SET k old`, and closed the connection in the ordinary way.
The `SET` landed 32 s later.

**Cause.** An ordinary close looks like a half-close until a reply is sent. The `SET` began when the `GET` timed out, with a
timeout of its own.

**Not fixed.** No fix was tried, and there is no test yet. A command's timeout could count from the end of its connection's
input.
