package io.stillframe.cli;

import io.stillframe.access.AuditEvent;
import io.stillframe.access.AuditFile;
import io.stillframe.runtime.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Option;

/** The audit log of the account that runs a command. */
final class AccountLog {
    @Option(
            names = "--audit-log",
            paramLabel = "FILE",
            defaultValue = "${env:XDG_STATE_HOME:-${sys:user.home}/.local/state}/stillframe/audit.log",
            description = "Where to log what it changes. Default: ~/.local/state/stillframe/audit.log.")
    Path auditLog;

    /** Returns once the event is on disk, or else with what is wrong. */
    List<String> save(AuditEvent event) {
        try {
            Files.createDirectories(auditLog.toAbsolutePath().resolveSibling(""));
        } catch (IOException e) {
            return List.of("cannot make the folder of its audit log: " + e);
        }
        try (AuditFile log = new AuditFile(auditLog)) {
            return log.save(event)
                    .handle((_, failure) -> failure == null ? List.<String>of() : List.of(Futures.messageOf(failure)))
                    .join();
        }
    }
}
