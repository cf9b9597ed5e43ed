package io.stillframe.cli;

import io.stillframe.security.Certificates;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "cert", description = "Make TLS certificates.", subcommands = CertCommands.Create.class)
final class CertCommands extends Helpful {
    @Command(name = "create", description = "Make a cluster's CA, and certificates for nodes and for each role.")
    static final class Create extends Action {
        @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Where to put them.")
        Path dir;

        @Option(
                names = "--hosts",
                split = ",",
                paramLabel = "HOST",
                defaultValue = "localhost,127.0.0.1",
                description = "The nodes' names and IP addresses, for Redis clients and browsers to check.")
        List<String> hosts;

        @Override
        void run() throws IOException {
            Certificates.create(dir, hosts);
            answer(Map.of("dir", dir.toAbsolutePath().toString()), () -> """
                    Made certificates in %s. Pass a copy to --certs, with only these files:
                      for a node    ca.crt node.crt node.key
                      for a client  ca.crt ROLE.crt ROLE.key, where ROLE is read, write or admin""".formatted(dir));
        }
    }
}
