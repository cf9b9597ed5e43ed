package io.stillframe.archive.format;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Which cluster has been declared the successor of one whose backups are here. Each change is the next of some numbered
 * files, so of two that race only one wins. They lie among the holds, since a standby may write only there.
 */
public record SuccessorClaims(Destination destination, String formerCluster) {
    private static final int FORMAT = 1;
    private static final int ATTEMPTS_MAX = 10;

    record Claim(int format, @Nullable String successor) {}

    /** Gives the successor after the change. */
    public Optional<String> change(UnaryOperator<Optional<String>> change) {
        Optional<String> present = Optional.empty();
        int number = 1;
        for (int attempts = 0; attempts < ATTEMPTS_MAX; attempts++) {
            for (Claim claim; (claim = read(number)) != null; number++) {
                present = Optional.ofNullable(claim.successor());
            }
            Optional<String> next = change.apply(present);
            if (next.equals(present)
                    || destination.putIfAbsent(
                            nameOf(number),
                            CheckedJson.encode(new Claim(FORMAT, next.orElse(null))),
                            Layout.MANIFESTS)) {
                return next;
            }
        }
        throw new ArchiveException(nameOf(number) + " can be neither written nor read", true, null);
    }

    private @Nullable Claim read(int number) {
        try {
            return CheckedJson.read(destination, nameOf(number), FORMAT, Claim.class);
        } catch (DamagedRecord damage) {
            return new Claim(FORMAT, "(" + nameOf(number) + " is damaged)");
        }
    }

    private String nameOf(int number) {
        return Layout.HOLDS + "/" + formerCluster + "." + number + ".successor";
    }
}
