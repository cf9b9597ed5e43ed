package io.stillframe.backup.switchover;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.access.User;
import io.stillframe.backup.api.TopicCalls;
import io.stillframe.backup.switchover.SwitchoverCalls.CheckCollections;
import io.stillframe.backup.switchover.SwitchoverCalls.CommitMove;
import io.stillframe.backup.switchover.SwitchoverCalls.Departure;
import io.stillframe.backup.switchover.SwitchoverCalls.DescribeSite;
import io.stillframe.backup.switchover.SwitchoverCalls.Estate;
import io.stillframe.backup.switchover.SwitchoverCalls.FollowSuccessor;
import io.stillframe.backup.switchover.SwitchoverCalls.HoldSwitchover;
import io.stillframe.backup.switchover.SwitchoverCalls.KeepRelayed;
import io.stillframe.backup.switchover.SwitchoverCalls.MatchRanges;
import io.stillframe.backup.switchover.SwitchoverCalls.OpenStandby;
import io.stillframe.backup.switchover.SwitchoverCalls.PauseSource;
import io.stillframe.backup.switchover.SwitchoverCalls.Paused;
import io.stillframe.backup.switchover.SwitchoverCalls.Rejoined;
import io.stillframe.backup.switchover.SwitchoverCalls.ResumeSource;
import io.stillframe.backup.switchover.SwitchoverCalls.SaveLastWrites;
import io.stillframe.backup.switchover.SwitchoverCalls.Site;
import io.stillframe.backup.switchover.SwitchoverCalls.TakeOver;
import io.stillframe.backup.switchover.SwitchoverCalls.TakeOverSchedules;
import io.stillframe.backup.switchover.SwitchoverCalls.WarmStandby;
import io.stillframe.backup.work.Location;
import io.stillframe.history.Birth;
import io.stillframe.net.ClientEnvironment;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Now;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamp;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The command's side of a switchover. After any setback it looks at both clusters again, and goes on from what it finds. */
public final class Switchover {
    /** The pause's own pass has only what was written during one like this. */
    private static final Duration SHORT_PASS = Duration.ofMillis(300);

    private static final Duration LONGEST_LAST_PASS = Duration.ofSeconds(3);
    private static final int SLOW_PASSES_MAX = 5;

    /** Clients notice each. */
    private static final int PAUSES_MAX = 3;

    /** An overloaded source may never answer quickly, and must still be able to leave. */
    private static final int LOOKS_MAX = 3;

    /** What a node can take that has never served. */
    private static final long COLD_REQUESTS_PER_SECOND = 1_000;

    private static final Duration WARM_UP_MAX = Duration.ofSeconds(90);
    private static final Duration CLOCKS_APART_MAX = Duration.ofSeconds(1);
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration FIRST_CONTACT = Duration.ofSeconds(5);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration SPLIT_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    private static final Duration POLL_PAUSE = Duration.ofMillis(100);
    private static final Duration HEARTBEAT = Duration.ofSeconds(1);

    /** In their order. A repeat skips those that are done. */
    public enum Step {
        CHECKING("checking both clusters"),
        SPLITTING("dividing the standby's ranges as the source has them"),
        WARMING("warming the standby up"),
        RELAYING("relaying the source's changes"),
        PAUSING("pausing the source"),
        RELAYING_THE_REST("relaying the last writes"),
        COMMITTING("committing the move"),
        OPENING("opening the standby"),
        SAVING("backing up the former source's last writes"),
        TAKING_OVER("taking the schedules over"),
        FOLLOWING("making the former source a standby");

        private final String activity;

        Step(String activity) {
            this.activity = activity;
        }

        public String activity() {
            return activity;
        }
    }

    /**
     * What the operator is told.
     *
     * @param asOf the former source's time whose state the new one took
     * @param pauseSeconds from the source's pause until the standby served all keys
     * @param standbyJob on the former source
     */
    public record Result(
            String from,
            String to,
            List<String> addresses,
            @Timestamp long asOf,
            double pauseSeconds,
            long standbyJob) {}

    private final Loop loop;
    private final RandomGenerator random;
    private final Link source;
    private final Link target;
    private final Consumer<Step> onStep;
    private Step step = Step.CHECKING;
    private boolean hasMetBoth;
    private boolean hasSplit;
    private boolean hasWarmed;
    private boolean mayHaveMoved;
    private boolean hasOpened;
    private int pauses;
    private @Nullable Long pausedNanos;
    private @Nullable Double pauseSeconds;
    private @Nullable Long troubledNanos;
    private @Nullable ChangeRelay relay;

    private Switchover(
            ClientEnvironment environment, Loop loop, List<String> source, List<String> target, Consumer<Step> onStep) {
        this.loop = loop;
        this.random = environment.newRandom();
        this.source = new Link(environment, loop, "the source", source);
        this.target = new Link(environment, loop, "the standby", target);
        this.onStep = onStep;
    }

    /** Any thread may call this. The listener hears of each step on the loop, and must not block. */
    public static CompletableFuture<Result> run(
            ClientEnvironment environment, Loop loop, List<String> source, List<String> target, Consumer<Step> onStep) {
        return CompletableFuture.completedFuture(new Switchover(environment, loop, source, target, onStep))
                .thenComposeAsync(Switchover::run, loop);
    }

    private CompletableFuture<Result> run() {
        Loop.Timer heartbeat = loop.repeat(HEARTBEAT, () -> {
            if (step.compareTo(Step.RELAYING) >= 0) {
                target.ask(new HoldSwitchover(), HEARTBEAT);
            }
        });
        return attempt().whenComplete((_, _) -> {
            heartbeat.cancel();
            source.close();
            target.close();
        });
    }

    private CompletableFuture<Result> attempt() {
        begin(Step.CHECKING);
        return look(1).exceptionallyCompose(this::afterSetback);
    }

    /** The time that a look takes can hide as much between the clocks, so a slow one is repeated. */
    private CompletableFuture<Result> look(int number) {
        long startNanos = loop.nanoTime();
        Duration patience = hasMetBoth ? CALL_TIMEOUT : FIRST_CONTACT;
        return source.persist(0, new DescribeSite(), patience, CALL_TIMEOUT).thenCompose(from -> {
            mayHaveMoved = from.departure() != null;
            return target.persist(0, new DescribeSite(), patience, CALL_TIMEOUT).thenCompose(to -> {
                long tookNanos = loop.nanoTime() - startNanos;
                hasMetBoth = true;
                if (!mayHaveMoved && tookNanos > CLOCKS_APART_MAX.toNanos() && number < LOOKS_MAX) {
                    return look(number + 1);
                }
                return CompletableFuture.allOf(
                                source.learn(from.self().addresses()),
                                target.learn(to.self().addresses()))
                        .thenCompose(_ -> goOn(from, to, tookNanos));
            });
        });
    }

    private CompletableFuture<Result> afterSetback(Throwable failure) {
        ChangeRelay ended = relay;
        relay = null;
        long sinceNanos = Objects.requireNonNullElse(troubledNanos, loop.nanoTime());
        troubledNanos = sinceNanos;
        boolean goesOn = hasMetBoth
                && Futures.isTransient(failure)
                && loop.nanoTime() - sinceNanos < PATIENCE.toNanos()
                && (pauses < PAUSES_MAX || mayHaveMoved);
        String where = " (while " + step.activity() + "). " + state();
        return (ended == null ? CompletableFuture.allOf() : ended.end())
                .thenCompose(_ -> goesOn
                        ? Futures.delay(loop, RETRY_PAUSE).thenCompose(_ -> attempt())
                        : Futures.failed(Futures.codeOf(failure), Futures.messageOf(failure) + where));
    }

    private String state() {
        if (hasOpened) {
            return "The new source serves. Repeat the command to finish the rest";
        }
        return mayHaveMoved
                ? "The source may be closed, and the standby not yet open: see `stillframe status` on both. Repeating the command finishes a switchover that was cut off"
                : "This command has switched nothing over";
    }

    private CompletableFuture<Result> goOn(Site from, Site to, long tookNanos) {
        if (from.id().equals(to.id())) {
            throw refusal("--to names the source itself. Give the addresses of its standby");
        }
        Departure departure = from.departure();
        if (departure == null) {
            Checks.requireFit(from, to, tookNanos, CLOCKS_APART_MAX);
            return to.checksCollections()
                    ? target.ask(new CheckCollections(from.estate()), CALL_TIMEOUT)
                            .thenCompose(_ -> move(from, to))
                    : move(from, to);
        }
        if (!departure.to().equals(to.id())) {
            mayHaveMoved = false;
            throw refusal("the source has been switched over to cluster " + departure.to() + " already");
        }
        Birth birth = to.birth();
        if (birth != null && birth.source().equals(from.id()) && birth.asOf() >= departure.lastWrite()) {
            Checks.requireStillSource(to, birth);
            return open(from, to, 0, departure, from.estate());
        }
        Checks.requireStillStandby(from, to);
        ChangeRelay again = new ChangeRelay(source, target, from);
        relay = again;
        begin(Step.RELAYING_THE_REST);
        return again.begin(from.estate().users())
                .thenCompose(_ -> again.carryUpTo(Math.max(departure.lastWrite(), again.reached()), CALL_TIMEOUT))
                .thenCompose(_ -> open(from, to, again.token(), departure, from.estate()));
    }

    private CompletableFuture<Result> move(Site from, Site to) {
        begin(Step.SPLITTING);
        ChangeRelay passes = new ChangeRelay(source, target, from);
        relay = passes;
        return (hasSplit ? CompletableFuture.allOf() : target.ask(new MatchRanges(from.ranges()), SPLIT_TIMEOUT))
                .thenCompose(_ -> {
                    hasSplit = true;
                    return warm(from, to);
                })
                .thenCompose(_ -> {
                    begin(Step.RELAYING);
                    return catchUp(passes, Long.MAX_VALUE, 0);
                })
                .thenCompose(_ -> pass(passes, from.estate().users()))
                .thenCompose(_ -> passes.begin(null))
                .thenCompose(_ -> pauseAndCommit(from, to, passes));
    }

    private CompletableFuture<?> warm(Site from, Site to) {
        begin(Step.WARMING);
        if (hasWarmed
                || from.requestsPerSecond()
                        < COLD_REQUESTS_PER_SECOND * to.self().addresses().size()) {
            return CompletableFuture.allOf();
        }
        hasWarmed = true;
        return poll(target, new WarmStandby(), WarmUpNode.State::done, loop.nanoTime(), WARM_UP_MAX);
    }

    /** Goes on while the passes are long, and still get shorter. */
    private CompletableFuture<Void> catchUp(ChangeRelay passes, long shortestNanos, int slowPasses) {
        long startNanos = loop.nanoTime();
        return pass(passes, null).thenCompose(_ -> {
            long nanos = loop.nanoTime() - startNanos;
            boolean gains = nanos < shortestNanos / 10 * 8;
            if (nanos < SHORT_PASS.toNanos() || (!gains && nanos < LONGEST_LAST_PASS.toNanos())) {
                return CompletableFuture.allOf();
            }
            if (!gains && slowPasses == SLOW_PASSES_MAX) {
                throw refusal(
                        "the relay stays %d s behind the source, so the pause would be too long. Run the command nearer to the clusters, or when they have less to do"
                                .formatted(Duration.ofNanos(nanos).toSeconds()));
            }
            return catchUp(passes, Math.min(shortestNanos, nanos), gains ? slowPasses : slowPasses + 1);
        });
    }

    private CompletableFuture<Void> pass(ChangeRelay passes, @Nullable SortedMap<String, User> users) {
        return passes.begin(users)
                .thenCompose(_ -> source.persist(0, new Now(), CALL_TIMEOUT))
                .thenCompose(now -> passes.carryUpTo(now.timestamp(), CALL_TIMEOUT));
    }

    private CompletableFuture<Result> pauseAndCommit(Site from, Site to, ChangeRelay passes) {
        begin(Step.PAUSING);
        pauses++;
        pausedNanos = loop.nanoTime();
        long attempt = random.nextLong();
        Location collection = requireNonNull(to.standby()).collection();
        CompletableFuture<Paused> committed = source.ask(
                        new PauseSource(attempt, from.fence(), to.self(), collection), Departures.PAUSE_MAX)
                .thenCompose(paused -> {
                    begin(Step.RELAYING_THE_REST);
                    KeepRelayed keep = new KeepRelayed(
                            passes.token(),
                            from.id(),
                            paused.lastWrite(),
                            paused.estate().configuration());
                    CompletableFuture<?> topics = carryRedisTopics(paused.lastWrite());
                    return passes.carryUpTo(paused.lastWrite(), Departures.PAUSE_MAX)
                            .thenCompose(_ -> target.ask(keep, Departures.PAUSE_MAX))
                            .thenCompose(_ -> topics)
                            .thenApply(_ -> paused);
                })
                .thenCompose(paused -> {
                    begin(Step.COMMITTING);
                    mayHaveMoved = true;
                    return source.ask(new CommitMove(attempt, to.self(), paused.lastWrite()), CALL_TIMEOUT)
                            .thenApply(_ -> paused);
                });
        return committed
                .exceptionallyCompose(failure -> source.ask(new ResumeSource(attempt), HEARTBEAT)
                        .handle((_, _) -> true)
                        .thenCompose(_ -> committed))
                .thenCompose(paused -> open(
                        from,
                        to,
                        passes.token(),
                        new Departure(attempt, to.id(), 0, collection, from.time(), paused.lastWrite(), null),
                        paused.estate()));
    }

    /** It never fails, since a new source that lacks them only suspects more Redis connections. */
    private CompletableFuture<?> carryRedisTopics(long lastWrite) {
        CompletableFuture<?> carried = source.ask(new TopicCalls.ListTopics(), HEARTBEAT)
                .thenCompose(listed -> target.ask(new TopicCalls.InheritTopics(lastWrite, listed.topics()), HEARTBEAT));
        return Futures.withTimeout(loop, carried, HEARTBEAT, "carrying the topics of Redis transactions")
                .handle((_, _) -> true);
    }

    private CompletableFuture<Result> open(Site from, Site to, long token, Departure departure, Estate estate) {
        begin(Step.OPENING);
        long lastWrite = departure.lastWrite();
        return target.ask(new OpenStandby(token, from.id(), lastWrite, estate), CALL_TIMEOUT)
                .thenCompose(birth -> {
                    long pauseNanos =
                            pausedNanos == null ? birth.at() - departure.pausedAt() : loop.nanoTime() - pausedNanos;
                    double seconds =
                            Objects.requireNonNullElse(pauseSeconds, Math.max(0, pauseNanos / 1_000_000) / 1e3);
                    pauseSeconds = seconds;
                    relay = null;
                    hasOpened = true;
                    begin(Step.SAVING);
                    return save(lastWrite, -1, loop.nanoTime())
                            .thenCompose(_ -> {
                                begin(Step.TAKING_OVER);
                                return poll(target, new TakeOverSchedules(), TakeOver::done, loop.nanoTime(), PATIENCE);
                            })
                            .thenCompose(takeOver -> {
                                begin(Step.FOLLOWING);
                                return poll(
                                                source,
                                                new FollowSuccessor(lastWrite, birth, seconds),
                                                Rejoined::done,
                                                loop.nanoTime(),
                                                PATIENCE)
                                        .thenApply(following -> resultOf(from, to, birth, takeOver, following));
                            });
                });
    }

    private Result resultOf(Site from, Site to, Birth birth, TakeOver takeOver, Rejoined following) {
        if (!takeOver.done()) {
            begin(Step.TAKING_OVER);
            throw refusal("the new source takes no backups yet: "
                    + Objects.requireNonNullElse(takeOver.problem(), "its collections are slow to answer"));
        }
        if (!following.done()) {
            throw refusal("job " + following.job()
                    + " on the former source has yet to follow; see `stillframe job list` there");
        }
        return new Result(
                from.id(), to.id(), to.self().addresses(), birth.asOf(), following.pauseSeconds(), following.job());
    }

    /** The new source has no backups meanwhile, so a collection that is stuck is not waited for long. */
    private CompletableFuture<Void> save(long lastWrite, long progress, long movedNanos) {
        boolean giveUp = loop.nanoTime() - movedNanos > PATIENCE.toNanos();
        return source.persist(0, new SaveLastWrites(lastWrite, giveUp), CALL_TIMEOUT)
                .thenCompose(saving -> saving.done()
                        ? CompletableFuture.allOf()
                        : Futures.delay(loop, POLL_PAUSE)
                                .thenCompose(_ -> save(
                                        lastWrite,
                                        saving.progress(),
                                        saving.progress() == progress ? movedNanos : loop.nanoTime())));
    }

    /** Gives the first answer that says done, or the last before its patience ends. */
    private <R> CompletableFuture<R> poll(
            Link link, Call<R> call, Predicate<R> isDone, long sinceNanos, Duration patience) {
        return link.persist(0, call, CALL_TIMEOUT)
                .thenCompose(answer -> isDone.test(answer) || loop.nanoTime() - sinceNanos > patience.toNanos()
                        ? completedFuture(answer)
                        : Futures.delay(loop, POLL_PAUSE)
                                .thenCompose(_ -> poll(link, call, isDone, sinceNanos, patience)));
    }

    private void begin(Step next) {
        step = next;
        onStep.accept(next);
    }

    static StillframeException refusal(String reason) {
        return new StillframeException(ErrorCode.ERR, reason);
    }
}
