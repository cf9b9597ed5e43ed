package io.stillframe.backup.jobs;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.Archive;
import io.stillframe.archive.Chain;
import io.stillframe.archive.Follower;
import io.stillframe.archive.IncompleteBackups;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.Window;
import io.stillframe.backup.jobs.Following.Promotion;
import io.stillframe.backup.jobs.Following.Round;
import io.stillframe.backup.jobs.Following.Way;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import io.stillframe.runtime.Futures;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a {@link Standby} does next, and the newest configuration in the backups that it will read. */
record NextRound(Round round, @Nullable Configuration configuration) {
    /** Bounds the work that a new coordinator repeats, and the files that a lane has open. */
    private static final int BACKUPS_MAX = 32;

    /**
     * Runs on a worker. It finds none only if the keys are exact, and the collection surely has nothing newer.
     *
     * @param upgraded whether every node knows {@link Round#triedTo}
     */
    static Optional<NextRound> find(Archive archive, RestorePlan plan, boolean acceptsIncomplete, boolean upgraded) {
        Following following = plan.following();
        String source = requireNonNull(plan.source().cluster());
        // Some keys may be at an unfinished round's time already, and only a round that gets as far covers them all.
        long least =
                following.round() == null ? plan.asOf() + 1 : following.round().asOf();
        boolean promoted = following.promotion() != Promotion.NONE;
        Follower.Latest latest = archive.follower().latest(source, plan.asOf(), !promoted);
        long newest = latest.contents().newestAsOf(source);
        Optional<String> doubt = latest.doubt().or(() -> doubtAboutOwner(archive, source));
        if (newest < least && doubt.isPresent()) {
            throw new StillframeException(ErrorCode.UNAVAILABLE, doubt.get());
        }
        if (newest < least && following.round() == null) {
            return Optional.empty();
        }
        boolean mayOpen = promoted && doubt.isEmpty();
        Chain changes = archive.follower().following(source, plan.asOf(), BACKUPS_MAX, least, !promoted);
        // One that an earlier release started on such backups goes on with them.
        IncompleteBackups incomplete = latest.contents().incomplete();
        Consumer<Chain> requireWhole =
                acceptsIncomplete || plan.source().mayLackKeys() ? _ -> {} : incomplete::requireNoneIn;
        boolean changesSuffice = changes != null && changes.asOf() >= least;
        boolean changesInDoubt = changes != null && incomplete.firstIn(changes).isPresent();
        // Another try at the incrementals costs far less, so only a second failure turns to a newer full backup.
        // From then on the two take turns, since either may be the damaged one.
        boolean fullsTurn = following.failures() > 1 && following.failures() % 2 == 0;
        Window held = new Window(plan.asOf(), following.round() == null ? plan.asOf() : least);
        boolean pastLoss = changes != null && archive.follower().keepLostWrites(changes, held);
        if (!changesSuffice || changesInDoubt || fullsTurn || pastLoss) {
            Chain first = archive.follower().newestChain(source, !mayOpen);
            // Otherwise an earlier full leads on by the same incrementals.
            long fullsAfter = pastLoss ? 0 : plan.asOf();
            if (first.asOf() >= least && first.backups().getFirst().asOf() > fullsAfter) {
                requireWhole.accept(first);
                int turn = following.failures() / 2 - (changesSuffice ? 1 : 0);
                Chain other = turn > 0 && upgraded ? archive.follower().inTurnWith(first, fullsAfter, turn) : first;
                // Its keys may be the last sound copy of their time, so they never give way to older ones.
                Chain chain = other.asOf() > plan.asOf() ? other : first;
                return Optional.of(of(archive, Way.COMPARISON, chain, mayOpen && chain.asOf() >= first.asOf(), least));
            }
        }
        if (changes == null || !changesSuffice || pastLoss) {
            throw new StillframeException(
                    ErrorCode.UNAVAILABLE,
                    "the collection's backups do not lead on to " + Timestamps.format(Math.max(least, newest)));
        }
        requireWhole.accept(changes);
        return Optional.of(of(archive, Way.CHANGES, changes, mayOpen && changes.asOf() >= newest, least));
    }

    private static Optional<String> doubtAboutOwner(Archive archive, String source) {
        try {
            return archive.ownership()
                    .successorOf(source)
                    .map(owner -> "cluster " + owner + " has taken the collection over, and may have later writes");
        } catch (ArchiveException e) {
            return Optional.of(Futures.messageOf(e));
        }
    }

    private static NextRound of(Archive archive, Way way, Chain chain, boolean last, long least) {
        return new NextRound(
                new Round(way, chain.ids(), chain.asOf(), last, chain.asOf() < least ? least : 0),
                archive.configurationOf(chain));
    }
}
