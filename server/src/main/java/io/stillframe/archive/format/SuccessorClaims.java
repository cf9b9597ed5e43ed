package io.stillframe.archive.format;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Which cluster has been declared the successor of one whose backups are here. Each change is the next of some numbered
 * files, so of two that race only one wins. They lie among the holds, since a standby may write only there.
 */
public record SuccessorClaims(Destination destination, String formerCluster) {
    private static final int FORMAT = 1;
    private static final int ATTEMPTS_MAX = 10;

    /**
     * One declaration, or its withdrawal.
     *
     * @param forkedAt the former cluster's time whose keys the successor took. Version 0.7.1 did not note it
     * @param bornAt the successor's time at which it opened with them. Versions before 0.8.1 did not note it
     */
    public record Claim(
            int format,
            @Nullable String successor,
            @Nullable Long forkedAt,
            @Nullable Long bornAt) {
        public static final Claim NONE = new Claim(FORMAT, null, null, null);

        public static Claim of(String successor, @Nullable Long forkedAt) {
            return new Claim(FORMAT, successor, forkedAt, null);
        }

        public Claim bornAt(long time) {
            return new Claim(format, successor, forkedAt, time);
        }
    }

    public record Numbered(int number, Claim claim) {}

    /** The newest, if it is later than the one with this number. Otherwise that number with no claim. */
    public Numbered newestAfter(int number) {
        Numbered newest = new Numbered(number, Claim.NONE);
        for (Claim claim; (claim = read(newest.number() + 1)) != null; ) {
            newest = new Numbered(newest.number() + 1, claim);
        }
        return newest;
    }

    /** Adds the claim that the function gives for the present one, if any, and returns the one that stands afterwards. */
    public Claim change(Function<Claim, Optional<Claim>> change) {
        for (int attempts = 0; attempts < ATTEMPTS_MAX; attempts++) {
            Numbered present = newestAfter(0);
            Optional<Claim> next = change.apply(present.claim());
            if (next.isEmpty()
                    || destination.putIfAbsent(
                            nameOf(present.number() + 1), CheckedJson.encode(next.get()), Layout.MANIFESTS)) {
                return next.orElse(present.claim());
            }
        }
        throw new ArchiveException(
                "the next claim in " + Layout.HOLDS + "/ can be neither written nor read", true, null);
    }

    private @Nullable Claim read(int number) {
        try {
            return CheckedJson.read(destination, nameOf(number), FORMAT, Claim.class, "forked_at", "born_at");
        } catch (DamagedRecord damage) {
            return Claim.of("(" + nameOf(number) + " is damaged)", null);
        }
    }

    private String nameOf(int number) {
        return Layout.HOLDS + "/" + formerCluster + "." + number + ".successor";
    }
}
