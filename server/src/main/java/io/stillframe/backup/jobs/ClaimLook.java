package io.stillframe.backup.jobs;

import io.stillframe.archive.Archive;
import io.stillframe.archive.format.SuccessorClaims;
import io.stillframe.archive.format.SuccessorClaims.Claim;
import io.stillframe.archive.format.SuccessorClaims.Numbered;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.Strays;
import io.stillframe.meta.Lookout;
import io.stillframe.meta.Lookout.Dismissed;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one look at a collection has found beyond the claims that were dismissed. Two clocks are compared only for a successor that has gone back beyond the last birth or reopening. See
 * journal/own-stop.md.
 *
 * @param collectionId null where there is none, as on a share that is not mounted
 * @param isNew whether an earlier look at the same collection has missed the claim
 */
record ClaimLook(String uri, Numbered newest, @Nullable String collectionId, boolean isNew) {
    static Location locationOf(String uri) {
        return new Location(uri, null, null, null, false, Pace.USUAL, false);
    }

    /** It blocks. Null if the newest claim is still the one that was dismissed. */
    static @Nullable ClaimLook at(Archive archive, String own, Lookout.Place place) {
        SuccessorClaims claims = archive.successorClaims(own);
        Dismissed known = place.dismissed();
        Numbered newest = claims.newestAfter(known == null ? 0 : Math.max(0, known.number() - 1));
        if (known != null && newest.number() == known.number() && isSame(known, newest.claim())) {
            return null;
        }
        if (known != null && newest.number() < known.number()) {
            newest = claims.newestAfter(0);
        }
        String id = Strays.idOf(archive);
        // A copy that is begun anew has lost its claims, and has the same id.
        boolean isNew = known != null
                && (known.equals(Dismissed.NONE) || known.collectionId().equals(id));
        return new ClaimLook(place.uri(), newest, id, isNew);
    }

    /** The cluster that has taken the place of this one's present history, or null. Release 0.7.1 noted no fork, and closed nothing. */
    @Nullable
    String successor(String own, Lookout lookout) {
        Claim claim = newest.claim();
        Long fork = claim.forkedAt();
        if (fork == null) {
            return null;
        }
        // A restore may go back to an earlier history. One that this cluster came back from was born before that.
        long began = Math.max(fork, Objects.requireNonNullElse(claim.bornAt(), 0L));
        boolean counts = began >= lookout.bornAt() && (isNew || began >= lookout.sourceSince());
        return counts && !own.equals(claim.successor()) ? claim.successor() : null;
    }

    String reason() {
        return "cluster " + newest.claim().successor() + " has been declared its successor in " + uri;
    }

    /** Null if there is nothing to remember. */
    @Nullable
    Dismissed dismissed(long sourceSince) {
        return collectionId == null || (sourceSince == 0 && newest.claim().forkedAt() == null)
                ? null
                : new Dismissed(sourceSince, collectionId, newest.number(), textOf(newest.claim()));
    }

    private static boolean isSame(Dismissed known, Claim claim) {
        return known.claim() == null || known.claim().equals(textOf(claim));
    }

    private static String textOf(Claim claim) {
        return claim.successor() + "@" + claim.forkedAt();
    }
}
