# Fuzzing the parsers

The parsers already had tests with random damage. `tools/fuzz` adds coverage guidance, with Jazzer 0.30.

Jazzer's JUnit integration would replay a corpus too, but it loads its agent into the JVM that also runs the simulator's tests, and keeps each input as a file. (That was reasoned, not tried.) So a target is a plain static method, its corpus is one text file, and an ordinary test replays it. Targets for the log and for backups repair the checksums above the bytes that they change, or no input would reach a parser.

| Target | Seconds | Inputs | Found |
|---|---|---|---|
| Redis protocol, through to the commands | 91 + 121 | 1.7 million | Nothing |
| Native frames | 91 | 6.5 million | Nothing |
| Peer frames, log commands, range state | 121, after the fix | 6.3 million | A packed load that does not decompress threw LZ4's own exception. Reading that code showed that its stated size was not bounded either |
| Log records | 31, after the fix | 4.4 million | A record with a good checksum but too few bytes threw `BufferUnderflowException` instead of being reported as damage. The same fix covers a surplus of bytes, and an unknown kind of entry |
| Backup sections, catalogs and manifests | 121 | 0.6 million | Nothing |

These are short runs with inputs of at most 512 bytes, on a busy machine. The store's own files have no target.

Two alarms were false. The first check required a decoded value to be written as the same bytes twice, but a range's sessions are written in hash order. And Jazzer's hooks on `Unsafe` threw inside Netty, and made Jackson's first use time out, until they were limited to our own classes.
