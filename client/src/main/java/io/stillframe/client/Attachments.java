package io.stillframe.client;

import io.stillframe.net.ClientEnvironment;
import io.stillframe.protocol.FindOrigin;
import io.stillframe.protocol.Origin;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a client's {@link Attachment}, and replaces it if the client follows restores. It moves only to a cluster that an
 * operator has declared the successor, since to a client that is cut off a drill looks just like a recovery. In case that
 * was a mistake, it also stays while any node of its own cluster answers.
 */
final class Attachments {
    private static final Logger LOG = LoggerFactory.getLogger(Attachments.class);
    private static final Duration SILENCE = Duration.ofSeconds(3);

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
        attachment = attach(options.clusterId(), highestSeen, 0);
    }

    Attachment current() {
        return attachment;
    }

    /** Makes a request of the calling thread's, in the cluster that it is meant for. */
    <T> CompletableFuture<T> request(Function<Attachment, CompletableFuture<T>> request) {
        Listening now = listening;
        if (now == null || !now.inside().get()) {
            return Futures.attempt(() -> request.apply(attachment));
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
        return now == null ? close(attachment) : CompletableFuture.allOf(close(now.next()), close(attachment));
    }

    /** A node that stops does not wait, since it tells nobody the outcome of its writes. */
    private CompletableFuture<Void> close(Attachment open) {
        if (self != Self.CLIENT) {
            open.close(Dispatcher.CLOSED);
        }
        return open.drain();
    }

    private Attachment attach(@Nullable String clusterId, AtomicLong highestSeen, long formerTime) {
        ClusterPin pin = new ClusterPin(clusterId, options.onRestore() == null ? other -> {} : originSearch::ask);
        return Attachment.open(environment, loop, options, self, highestSeen, pin, formerTime);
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
        Attachment next = attach(origin.clusterId(), new AtomicLong(), old.highestGiven());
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
