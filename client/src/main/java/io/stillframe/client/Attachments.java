package io.stillframe.client;

import io.stillframe.net.ClientEnvironment;
import io.stillframe.protocol.FindOrigin;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Origin;
import io.stillframe.protocol.Span;
import io.stillframe.rpc.Hello;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a client's {@link Attachment}, and replaces it after a switchover, which loses nothing, or if the client follows restores.
 *
 * <p>After a restore it moves only to a cluster that an operator has declared the successor, since to a client that is cut off a drill
 * looks just like a recovery. In case that was a mistake, it also stays while any node of its own cluster answers, until that one has closed.
 */
final class Attachments implements Pause.Owner {
    private static final Logger LOG = LoggerFactory.getLogger(Attachments.class);
    private static final Duration SILENCE = Duration.ofSeconds(3);

    private static final Duration DIAL_PAUSE = Duration.ofSeconds(1);

    /** What one lookup brings. A client that has needed no more is spared the routes of a large cluster. */
    private static final int FEW_ROUTES = 128;

    /** How long an attachment is kept that is not in use. A thread may be about to submit to one that the client has left. */
    private static final Duration SPARE_TIME = Duration.ofSeconds(10);

    /** While the listener runs, its requests go to the restored cluster, and so do those that are chained to them. */
    private record Listening(Attachment next, ThreadLocal<Boolean> inside) {
        Listening(Attachment next) {
            this(next, ThreadLocal.withInitial(() -> false));
        }

        void run(Runnable listenersCode) {
            boolean before = inside.get();
            inside.set(true);
            try {
                listenersCode.run();
            } finally {
                inside.set(before);
            }
        }
    }

    private final ClientEnvironment environment;
    private final Loop loop;
    private final ClientOptions options;
    private final Self self;
    private final Executor listenerThread;
    private final OriginSearch originSearch;
    private volatile Attachment attachment;
    private volatile @Nullable Listening listening;
    private volatile boolean closed;

    /** Those that it has left, and the one that it expects to move to. */
    private final Set<Attachment> spares = new CopyOnWriteArraySet<>();

    private final AtomicLong interruptions = new AtomicLong();
    private final AtomicLong firstOpening = new AtomicLong(Hello.NEW_CLIENT);
    private @Nullable Attachment expected;
    private boolean dialling;

    Attachments(
            ClientEnvironment environment,
            Loop loop,
            ClientOptions options,
            Self self,
            AtomicLong highestSeen,
            Executor listenerThread) {
        this.environment = environment;
        this.loop = loop;
        this.options = options;
        this.self = self;
        this.listenerThread = listenerThread;
        originSearch = new OriginSearch(environment, loop, this::followIfRestored);
        attachment = attach(options.clusterId(), options.addresses(), highestSeen, 0);
    }

    Attachment current() {
        return attachment;
    }

    /** Makes a request of the calling thread's, in the cluster that it is meant for. */
    <T> CompletableFuture<T> request(Function<Attachment, CompletableFuture<T>> request) {
        Listening now = listening;
        if (now == null || !now.inside().get()) {
            CompletableFuture<T> answer = Futures.attempt(() -> request.apply(attachment));
            if (options.onRestore() != null) {
                answer.thenRun(() -> attachment.birth().onServed());
            }
            return answer;
        }
        CompletableFuture<T> answer = Futures.attempt(() -> request.apply(now.next()));
        CompletableFuture<T> result = new CompletableFuture<>();
        answer.whenComplete(
                (value, failure) -> now.run(() -> Futures.into(result).accept(value, failure)));
        result.whenComplete((unused, unusedFailure) -> answer.cancel(false));
        return result;
    }

    /** Any thread may call this. The future completes once nothing is outstanding. */
    CompletableFuture<Void> close() {
        closed = true;
        Listening now = listening;
        return CompletableFuture.allOf(
                Stream.of(Stream.ofNullable(now).map(Listening::next), spares.stream(), Stream.of(attachment))
                        .flatMap(Function.identity())
                        .map(this::close)
                        .toArray(CompletableFuture[]::new));
    }

    /** Changes whenever a pause begins or ends. Any thread may ask. */
    long interruptions() {
        return interruptions.get();
    }

    /** Whether the failure may come from a timestamp that a switchover has outdated, so that a new start would fare better. */
    boolean isFromInterruption(Throwable failure, long interruptionsBefore) {
        return interruptions() != interruptionsBefore
                && switch (Futures.codeOf(failure)) {
                    case TOOOLD, RESTORING -> true;
                    case UNAVAILABLE -> Futures.messageOf(failure).equals(Dispatcher.MOVED);
                    default -> false;
                };
    }

    @Override
    public void onInterruption() {
        interruptions.incrementAndGet();
    }

    /** Connections and routes take several round trips, which the pause has time for. */
    @Override
    public void expect(FindSuccessor.Successor successor, Key probed) {
        if (followsSwitchovers() && !isExpected(successor)) {
            Attachment next = attachTo(successor);
            expected = next;
            keepForAWhile(next);
            Dispatcher dispatcher = next.dispatcher();
            if (attachment
                            .dispatcher()
                            .routes
                            .overlapping(Span.ALL, FEW_ROUTES + 1)
                            .size()
                    > FEW_ROUTES) {
                dispatcher.locator.fetchAll().thenRun(dispatcher.nodes::connectToAll);
            } else {
                dispatcher.locator.findMoved(probed, () -> true).thenRun(dispatcher.nodes::connectToAll);
            }
        }
    }

    @Override
    public @Nullable Dispatcher moveTo(FindSuccessor.@Nullable Successor successor) {
        Attachment old = attachment;
        if (!followsSwitchovers()) {
            return null;
        }
        Attachment next;
        if (successor == null) {
            next = attach(old.pin().clusterId(), old.addresses(), new AtomicLong(), old.formerTime());
        } else {
            LOG.info("Cluster {} has moved to {}", old.pin().clusterId(), successor.addresses());
            next = isExpected(successor) ? Objects.requireNonNull(expected) : attachTo(successor);
        }
        expected = null;
        keepForAWhile(old);
        attachment = next;
        spares.remove(next);
        if (closed) {
            close();
        }
        return next.dispatcher();
    }

    @Override
    public FindSuccessor.Successor present() {
        return new FindSuccessor.Successor(
                Objects.requireNonNull(attachment.pin().clusterId()), attachment.addresses(), List.of());
    }

    @Override
    public CompletableFuture<Boolean> isOpen(FindSuccessor.Successor cluster) {
        RpcCaller caller =
                new RpcCaller(environment, loop, self, new ClusterPin(cluster.clusterId(), firstOpening, other -> {}));
        return caller.askAny(cluster.addresses(), new FindSuccessor(), SILENCE).handle((reply, failure) -> {
            caller.close();
            return FindSuccessor.Reply.OPEN.equals(reply);
        });
    }

    /** Its nodes still answer, so nothing else would make the client try the addresses at which a successor may be. */
    @Override
    public void onClosed() {
        if (options.onRestore() != null && !dialling) {
            dialling = true;
            attachment
                    .dispatcher()
                    .nodes
                    .anyAnswers(SILENCE)
                    .thenRun(() -> loop.schedule(DIAL_PAUSE, () -> dialling = false));
        }
    }

    /** A client inside a node speaks for Redis clients. */
    @Override
    public List<String> usableAddresses(FindSuccessor.Successor successor) {
        return self == Self.CLIENT ? successor.addresses() : successor.redisAddresses();
    }

    private boolean followsSwitchovers() {
        return self == Self.CLIENT && !closed && (options.clusterId() == null || options.onRestore() != null);
    }

    private boolean isExpected(FindSuccessor.Successor successor) {
        return expected != null && successor.clusterId().equals(expected.pin().clusterId());
    }

    /** The nodes refuse a former cluster's timestamps by their tags. A client that follows restores looks for one at its first addresses too. */
    private Attachment attachTo(FindSuccessor.Successor successor) {
        Stream<String> first = options.onRestore() == null ? Stream.empty() : options.addresses().stream();
        List<String> addresses =
                Stream.concat(successor.addresses().stream(), first).distinct().toList();
        return attach(successor.clusterId(), addresses, new AtomicLong(), 0);
    }

    private void keepForAWhile(Attachment spare) {
        spares.add(spare);
        loop.schedule(SPARE_TIME, () -> {
            if (spare != attachment) {
                expected = expected == spare ? null : expected;
                spare.drain().thenRun(() -> spares.remove(spare));
            }
        });
    }

    /** A node that stops does not wait, since it tells nobody the outcome of its writes. */
    private CompletableFuture<Void> close(Attachment open) {
        if (self != Self.CLIENT) {
            open.close(Dispatcher.CLOSED);
        }
        return open.drain();
    }

    private Attachment attach(
            @Nullable String clusterId, List<String> addresses, AtomicLong highestSeen, long formerTime) {
        ClusterPin pin =
                new ClusterPin(clusterId, firstOpening, options.onRestore() == null ? other -> {} : originSearch::ask);
        return Attachment.open(
                environment, loop, options.withAddresses(addresses), self, highestSeen, pin, formerTime, this);
    }

    private CompletableFuture<Void> followIfRestored(FindOrigin.Reply found) {
        Attachment old = attachment;
        if (closed
                || found.restoredFrom() == null
                || !found.restoredFrom().equals(old.pin().clusterId())) {
            return CompletableFuture.allOf();
        }
        Origin origin = found.origin();
        if (origin == null) {
            old.pin().explainStay("it follows a restore only once `stillframe declare-successor` has been run there");
            return CompletableFuture.allOf();
        }
        if (Math.max(origin.asOf(), found.bornAt()) < old.birth().at()) {
            old.pin().explainStay("that cluster has only the keys of an earlier history of this one");
            return CompletableFuture.allOf();
        }
        return old.dispatcher().nodes.anyAnswers(SILENCE).thenCompose(answers -> {
            if (answers) {
                old.pin().explainStay("it follows a restore only once no node of its own cluster answers");
                return CompletableFuture.allOf();
            }
            return moveUnlessRivalled(old, origin);
        });
    }

    private CompletableFuture<Void> moveUnlessRivalled(Attachment old, Origin origin) {
        return originSearch.rivalOf(origin).thenCompose(rival -> {
            if (rival.isPresent()) {
                old.pin()
                        .explainStay(
                                "clusters %s and %s are both declared its successor; run `stillframe declare-successor --undo` on one"
                                        .formatted(origin.clusterId(), rival.get()));
                return CompletableFuture.allOf();
            }
            return move(old, origin);
        });
    }

    private CompletableFuture<Void> move(Attachment old, Origin origin) {
        Attachment next = attach(origin.clusterId(), old.addresses(), new AtomicLong(), old.highestGiven());
        CompletableFuture<Void> told = CompletableFuture.runAsync(() -> tellListener(origin, next), listenerThread);
        return Futures.on(loop, told).whenComplete((unused, failure) -> {
            if (failure != null) {
                LOG.error("The restore listener failed, so the client stays with its cluster for now", failure);
                old.pin().explainStay("the restore listener failed: " + Futures.messageOf(failure));
                next.close("the restore listener failed");
            }
        });
    }

    private void tellListener(Origin origin, Attachment next) {
        Attachment old = attachment;
        Listening now = new Listening(next);
        listening = now;
        try {
            if (!closed) {
                now.run(() -> Objects.requireNonNull(options.onRestore()).accept(origin));
            }
            attachment = next;
        } finally {
            listening = null;
        }
        old.close("the client has moved to the restored cluster " + origin.clusterId());
        if (closed) {
            // Another thread has closed the old one meanwhile.
            close();
        }
    }
}
