# A half-closed pipeline lost its last replies

**Found by** the tester of clients, in 0.5.0.

**How it showed.** After a client had closed its sending half, as `nc -N` does, all its commands were applied, but some
replies never came.

**Cause.** Netty takes a socket that waits for nothing out of epoll, and cannot add it again. Reading on after the end of
input, or waiting for room to write, then closed the connection.

**Fix.** A connection whose input has ended is not read again, and `LastingEpoll` keeps each socket in epoll until it is
closed.

**Tests.** `ClosingTest.aHalfClosedConnectionGetsAllItsRepliesEvenIfTheyOutgrowItsSocket`.

**Cost.** A wrapper around Netty's epoll, to be checked when Netty is upgraded.
