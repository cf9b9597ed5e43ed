package io.stillframe.cli;

import io.stillframe.security.Certificates;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cert",
        description = "Make and revoke TLS certificates.",
        subcommands = {CertCommands.Create.class, CertCommands.Revoke.class})
final class CertCommands extends Helpful {
    @Command(
            name = "create",
            description = "Make whatever is missing of a CA and certificates for nodes and each role.")
    static final class Create extends Action {
        private static final String WHO_NEEDS_WHAT = """
                Keep ca.key to yourself. Pass --certs a directory with only these files:
                  for a node    ca.crt node.crt node.key
                  for a client  ca.crt ROLE.crt ROLE.key, where ROLE is read, write or admin
                  for a user    ca.crt user.NAME.crt user.NAME.key""";

        @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Where to put them.")
        Path dir;

        @Option(
                names = "--hosts",
                split = Arguments.LIST,
                splitSynopsisLabel = ",",
                converter = Arguments.Host.class,
                paramLabel = "HOST",
                description = "The nodes' names and IP addresses, for Redis clients and browsers to check.")
        @Nullable
        List<String> hosts;

        @Option(
                names = "--user",
                converter = Arguments.Name.class,
                paramLabel = "NAME",
                description = "Make only this named user's certificate. 'user set' gives it rights.")
        @Nullable
        String user;

        @Override
        void run() {
            if (user != null && hosts != null) {
                throw badUsage("--hosts is for the nodes' certificate, so it does not go with --user.");
            }
            List<Path> files = user != null
                    ? Certificates.createForUser(dir, user)
                    : Certificates.create(dir, hosts == null ? List.of() : hosts);
            List<String> made =
                    files.stream().map(file -> file.toAbsolutePath().toString()).toList();
            String what = made.isEmpty()
                    ? dir + " already has " + (user == null ? "every" : "that") + " certificate."
                    : "Made " + made.size() + " files in " + dir + ".";
            answer(Map.of("files", made), () -> what + "\n" + WHO_NEEDS_WHAT);
        }
    }

    @Command(name = "revoke", description = "Add certificates to ca.crl, the list of those that nodes refuse.")
    static final class Revoke extends Action {
        @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Where ca.key is.")
        Path dir;

        @Parameters(arity = "1..*", paramLabel = "FILE", description = "The certificates, such as certs/write.crt.")
        List<Path> files;

        @Override
        void run() {
            Path list = Certificates.revoke(dir, files).toAbsolutePath();
            String advice = Certificates.lacksAnAuthoritysList(dir)
                    ? "\nca.crt has another authority, whose list is not in that file. If it has one, append it first, or a new node will accept what it revokes."
                    : "";
            answer(
                    Map.of("file", list.toString()),
                    () -> "Wrote " + list + ". Copy it beside every node's ca.crt: until then that node accepts them."
                            + advice);
        }
    }
}
