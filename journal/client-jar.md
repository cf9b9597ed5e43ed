# What goes into the client's jar

**Problem.** An application had to run Java 25 to use the client. Three classes in the jar called Linux through the foreign function
API, which is a preview in Java 21: the lease clock, nice values and time slices. Only nodes use them. They were there because the client
was given the node's whole `Environment`, with its listeners, memory shares and background workers. That interface also made a cycle:
`runtime.Environment` named `net.Network`, which named `runtime.Loop`.

**What a client really takes** is a loop, random numbers and a way to dial. That is now `ClientEnvironment`, which the node's
`Environment` extends. So the gateway and the simulator run the same client code as before.

| Option | Why not |
|---|---|
| Load the three classes by reflection, or make a multi-release jar | The jar would still hold the server's half of the protocol |
| Move the classes to the server, and keep their package names | A package in two jars cannot go on the module path |
| A third module for what both share | Applications would need two jars, and get the same classes |

**The cost.** Frames, hellos and Netty's connection class are public, since the server's end is in other packages. The client's
sources cannot use `_`, or statements before `super(...)`. `Tls` keeps its method for accepted connections, since one object holds
both ends' certificates and reloads them together.

**Checked.** The compiler's `--release 21` keeps it so. On OpenJDK 21.0.10, with only that jar and its dependencies, the payments example
and YCSB's load, A and E ran against three nodes with TLS.

## Shading

**Problem.** Under Spring Boot 3.5 the client died with `NoClassDefFoundError: io/netty/channel/IoHandler`. Boot's parent POM pins
Netty 4.1 for every dependency, and the client needs 4.2.

| Option | Verdict |
|---|---|
| Tell users to set `netty.version` | That moves their web server to a Netty that Boot was not tested with |
| Write the client for both versions | Its loops and `LastingEpoll` extend types that only 4.2 has |
| Publish a shaded jar under a classifier | The plain dependency would still crash, and its POM would still bring Netty in |
| Publish the shaded jar as the client, with a reduced POM | Chosen. The nodes keep the plain jar |

Jackson is shaded too, since Boot pins that as well. Netty finds its native library by its own package's name, so that file is renamed.
If it were not, the client would fall back to NIO without a word, so `tools/test-spring-boot` looks for the library in the running application.
That test failed with the error above before the change.

**The cost.** A program that got Netty or Jackson through the client must now declare them. A fix in either needs a new release of the client.
