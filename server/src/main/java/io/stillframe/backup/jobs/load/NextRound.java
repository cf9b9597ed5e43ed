package io.stillframe.backup.jobs.load;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.Archive;
import io.stillframe.archive.Follower;
import io.stillframe.archive.Follower.Search;
import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.Window;
import io.stillframe.archive.inventory.Handover;
import io.stillframe.backup.jobs.state.Following;
import io.stillframe.backup.jobs.state.Following.Promotion;
import io.stillframe.backup.jobs.state.Following.Round;
import io.stillframe.backup.jobs.state.Following.Way;
import io.stillframe.backup.jobs.state.RestorePlan;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Standby} does next, and the newest configuration in the backups that it will read.
 *
 * <p>A failed round does not tell which of its backups is at fault. So the standby then takes the shortest steps that there
 * are, until one fails alone. It goes round that backup if it can, and otherwise keeps trying it.
 *
 * @param handover names the cluster to follow from now on, whose state at the round's time the keys have already; or null
 */
record NextRound(
        Round round,
        @Nullable Configuration configuration,
        @Nullable Handover handover) {
    /** Bounds the work that a new coordinator repeats, and the files that a lane has open. */
    private static final int BACKUPS_MAX = 32;

    /** Longer than an idle cluster's rounds are apart. */
    private static final Duration SUCCESSOR_QUIET = Duration.ofSeconds(12);

    NextRound(Round round, @Nullable Configuration configuration) {
        this(round, configuration, null);
    }

    /**
     * Runs on a worker. It finds none only if the keys are exact, and the collection surely has nothing newer.
     *
     * @param mayLeap whether a round may go to a successor's full
     */
    static Optional<NextRound> find(
            Archive archive, RestorePlan plan, boolean acceptsIncomplete, boolean mayLeap, long now) {
        Following following = plan.following();
        String source = requireNonNull(plan.source().cluster());
        boolean promoted = following.promotion() != Promotion.NONE;
        // One that an earlier release started on incomplete backups goes on with them.
        boolean accepts = acceptsIncomplete || plan.source().mayLackKeys();
        Search search = new Search(source, plan.asOf(), !promoted, accepts, Set.copyOf(following.suspects()));
        if (following.isAdrift()) {
            long reached = following.savedUpTo(plan.asOf()) - 1;
            return Optional.of(toAnyFull(
                    archive, new Search(source, reached, false, accepts, search.avoided()), following, mayLeap));
        }
        if (following.mixedWith() != null) {
            // No changes lead on from keys that are partly another cluster's.
            return toSuccessorsFull(archive, search, following)
                    .or(() -> Optional.of(new NextRound(
                            new Round(Way.REVERSAL, List.of(), plan.asOf(), false, 0, following.mixedWith()), null)));
        }
        Follower.Latest latest = archive.follower().latest(source, following.savedUpTo(plan.asOf()), !promoted);
        Supplier<Optional<NextRound>> leap = () ->
                mayLeap && latest.changedHands() ? toSuccessorsFull(archive, search, following) : Optional.empty();
        Optional<NextRound> handover = latest.changedHands() && following.round() == null
                ? toSuccessor(archive, source, plan.asOf())
                : Optional.empty();
        if (handover.isPresent()) {
            return handover;
        }
        Optional<String> doubt = latest.doubt()
                .or(() -> doubtAboutOwner(archive, source))
                .or(() -> promoted ? doubtAboutSuccessor(plan, latest, now) : Optional.empty())
                .or(() -> promoted
                        ? archive.traces().lossAfter(source, Math.max(latest.asOf(), plan.asOf()))
                        : Optional.empty());
        if (latest.asOf() <= plan.asOf() && doubt.isPresent()) {
            Optional<NextRound> onward = leap.get();
            if (onward.isPresent()) {
                return onward;
            }
            if (latest.changedHands()) {
                archive.follower().requireOwnerIsOpen();
            }
            throw new StillframeException(ErrorCode.UNAVAILABLE, doubt.get());
        }
        if (latest.asOf() <= plan.asOf() && following.round() == null) {
            return Optional.empty();
        }
        Planner planner = new Planner(archive, plan, promoted && doubt.isEmpty() ? latest.asOf() : Long.MAX_VALUE);
        Optional<NextRound> next = planner.onward(search.accepting(false))
                .or(() -> accepts ? planner.onward(search) : Optional.empty())
                .or(leap)
                .or(() -> planner.again(search.avoidingNone()));
        if (next.isEmpty()) {
            archive.follower().requireNextIsOpen(search);
            archive.follower().requireNewestIsOpen(search);
            throw new StillframeException(
                    ErrorCode.UNAVAILABLE,
                    "the collection's backups do not lead on to "
                            + Timestamps.format(Math.max(planner.least, latest.asOf())));
        }
        return next;
    }

    private static NextRound toAnyFull(Archive archive, Search search, Following following, boolean mayLeap) {
        int turn = following.failures() / 2;
        return Optional.ofNullable(archive.follower().fromFull(search, 0, turn, false))
                .or(() -> Optional.ofNullable(archive.follower().fromFull(search.avoidingNone(), 0, turn, false)))
                .map(chain -> new NextRound(
                        new Round(Way.COMPARISON, chain.ids(), chain.asOf(), false), archive.configurationOf(chain)))
                .or(() -> mayLeap ? toSuccessorsFull(archive, search, following) : Optional.empty())
                .orElseThrow(() -> {
                    archive.follower().requireNewestIsOpen(search);
                    return new StillframeException(
                            ErrorCode.UNAVAILABLE,
                            "`range repair` has lost the time of its keys, so they must be compared with a backup, and the collection has none that reaches "
                                    + Timestamps.format(search.reached() + 1));
                });
    }

    /** Keys that hold writes which the successor lacks stay as they are, since they may be the last copy that can be served. */
    private static Optional<NextRound> toSuccessor(Archive archive, String source, long reached) {
        Follower follower = archive.follower();
        return follower.handover(source, reached)
                .filter(next -> next.birth().asOf() <= reached
                        && follower.wroteNothing(source, next.birth().asOf(), reached))
                .map(next -> new NextRound(
                        new Round(Way.CHANGES, List.of(), next.birth().at(), false), next.configuration(), next));
    }

    /** For keys that are behind the fork, when the source's backups lead no further. */
    private static Optional<NextRound> toSuccessorsFull(Archive archive, Search search, Following following) {
        int turn = following.failures() / 2;
        boolean careful = following.failures() > 0;
        return Optional.ofNullable(archive.follower().fromOwnersFull(search, turn, careful))
                .or(() -> Optional.ofNullable(archive.follower().fromOwnersFull(search.avoidingNone(), turn, careful)))
                .map(chain -> new NextRound(
                        new Round(
                                Way.COMPARISON,
                                chain.ids(),
                                chain.asOf(),
                                false,
                                0,
                                chain.backups().getLast().clusterId()),
                        archive.configurationOf(chain)));
    }

    /** Whoever promotes it may not know that another cluster has already taken its first source's place. */
    private static Optional<String> doubtAboutSuccessor(RestorePlan plan, Follower.Latest latest, long now) {
        boolean isAtWork = latest.asOf() > plan.asOf() || now - plan.baselineAt() < SUCCESSOR_QUIET.toNanos();
        return Optional.of("cluster " + plan.source().cluster()
                        + " has taken the collection over, and was backing up seconds ago")
                .filter(_ -> plan.source().isSuccessor() && isAtWork);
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

    private static final class Planner {
        private final Archive archive;
        private final Follower follower;
        private final Following following;
        private final long reached;

        /** Some keys may be at an unfinished round's time already, and only changes that get as far cover them all. */
        private final long least;

        /** The keys open after a round that gets this far. */
        private final long opensAt;

        /** An earlier full leads on by the same incrementals, and is of use only if the keys have writes that were lost. */
        private long fullsAfter;

        Planner(Archive archive, RestorePlan plan, long opensAt) {
            this.archive = archive;
            this.follower = archive.follower();
            this.following = plan.following();
            this.reached = plan.asOf();
            this.least =
                    following.round() == null ? reached + 1 : following.round().asOf();
            this.opensAt = opensAt;
            this.fullsAfter = reached;
        }

        /** With backups that nothing is known against. Changes cost far less than a comparison, however short they fall. */
        Optional<NextRound> onward(Search search) {
            boolean careful = following.isCarefulAt(reached);
            return byChanges(search, careful).or(() -> {
                if (following.problem() == null) {
                    // So that the standby first looks for a changed key.
                    follower.requireNextIsOpen(search.accepting(true));
                }
                return byComparison(search, 0, careful);
            });
        }

        /** With those that have failed. They take turns, since any may be mended. */
        Optional<NextRound> again(Search search) {
            Optional<NextRound> changes = byChanges(search, true);
            return changes.isPresent() && following.failures() % 2 == 0
                    ? changes
                    : byComparison(search, following.failures() / 2, true).or(() -> changes);
        }

        private Optional<NextRound> byChanges(Search search, boolean careful) {
            Chain listed = follower.following(search, careful ? 1 : BACKUPS_MAX, careful ? 0 : least);
            if (listed == null) {
                return Optional.empty();
            }
            Chain changes = follower.withTheirFiles(listed);
            boolean undoes = changes.asOf() < least;
            if (follower.keepLostWrites(
                    changes, new Window(reached, following.round() == null || undoes ? reached : least))) {
                fullsAfter = 0;
                return Optional.empty();
            }
            return Optional.of(
                    undoes
                            ? new NextRound(new Round(Way.REVERSAL, List.of(), reached, false, least), null)
                            : of(Way.CHANGES, changes));
        }

        private Optional<NextRound> byComparison(Search search, int turn, boolean careful) {
            return Optional.ofNullable(follower.fromFull(search, fullsAfter, turn, careful))
                    .map(chain -> of(Way.COMPARISON, chain));
        }

        private NextRound of(Way way, Chain chain) {
            return new NextRound(
                    new Round(
                            way, chain.ids(), chain.asOf(), chain.asOf() >= opensAt, chain.asOf() < least ? least : 0),
                    archive.configurationOf(chain));
        }
    }
}
