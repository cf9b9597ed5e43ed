package io.stillframe.access;

import io.stillframe.net.Bearer;
import io.stillframe.net.Bearer.NamedUser;
import io.stillframe.net.Connection.Role;
import io.stillframe.net.Tls;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.ReadChanges;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.LoopThread;
import io.stillframe.trace.Trace;
import io.stillframe.trace.Traced;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides what one connection may do and see. A refusal is logged, and is a {@link StillframeException} with NOPERM. */
public final class Pass {
    private static final Logger LOG = LoggerFactory.getLogger(Pass.class);
    private static final String WRITE = "Write";
    private static final String OUTLASTED =
            "the write was not applied, since it came too long after the node had made sure of the user's rights";

    private final Guard guard;
    private final Bearer bearer;
    private final String who;
    private final String address;

    Pass(Guard guard, Bearer bearer, String who, String address) {
        this.guard = guard;
        this.bearer = bearer;
        this.who = who;
        this.address = address;
    }

    /** Whether its user is unknown or revoked. */
    public boolean isVoid() {
        return bearer instanceof NamedUser(String name) && (!guard.knowsUsers() || guard.rightsOf(name) == null);
    }

    /** The role whose share of connections and memory it counts toward. */
    public Role role() {
        return switch (bearer) {
            case Role role -> role;
            case NamedUser(String name) -> {
                Rights rights = guard.knowsUsers() ? guard.rightsOf(name) : null;
                yield rights == null ? Role.READ : rights.role();
            }
        };
    }

    public void requireRole(Role least, String action) {
        Role held = switch (bearer) {
            case Role role -> role;
            case NamedUser user -> rightsOf(user, action).role();
        };
        if (held.compareTo(least) < 0) {
            String lack = bearer instanceof NamedUser(String name)
                    ? "user " + name + " has no such rights"
                    : "the certificate in use has the " + Tls.nameOf(held) + " role";
            throw refuse(action, "this needs the " + Tls.nameOf(least) + " role, and " + lack);
        }
    }

    /** Every request must get past this before it is {@linkplain #serve served}. */
    public void admit(Request request) {
        String action = actionOf(request);
        requireRole(leastRole(request), action);
        if (bearer instanceof NamedUser user) {
            require(user, action, rights -> rights.objectionTo(request));
        }
    }

    /** {@code now} gives a time that clients may be shown. */
    public void serve(
            Request request,
            Supplier<CompletableFuture<Long>> now,
            BiConsumer<Request, Consumer<Response>> node,
            Consumer<Response> reply) {
        if (!(bearer instanceof NamedUser user)) {
            node.accept(request, reply);
            return;
        }
        CompletableFuture<Response> madeUp = blindsOf(user).answerInstead(request, now);
        if (madeUp != null) {
            madeUp.thenAccept(reply);
            return;
        }
        if (asksNoFollower(request)) {
            node.accept(new Request.Time(request.routingKey()), time -> {
                if (time instanceof Response.Done) {
                    node.accept(request, new Screened(user, request, reply));
                } else {
                    reply.accept(screen(user, request, time));
                }
            });
            return;
        }
        Request bounded = request;
        if (request instanceof Request.Attempt attempt) {
            // The warrant may have been renewed, with other rights, since the write was admitted.
            long end = guard.warrant().end();
            bounded = attempt.permittedUntil(mayWrite(attempt.write()) ? end : 0);
        }
        node.accept(bounded, new Screened(user, request, reply));
    }

    private final class Screened implements Traced {
        private final NamedUser user;
        private final Request request;
        private final Consumer<Response> reply;

        Screened(NamedUser user, Request request, Consumer<Response> reply) {
            this.user = user;
            this.request = request;
            this.reply = reply;
        }

        @Override
        public void accept(Response response) {
            reply.accept(screen(user, request, response));
        }

        @Override
        public Trace trace() {
            return Trace.of(reply);
        }
    }

    /** So the node would not hear the time, by which its warrant ends. Asking for "now" first sees to that. */
    public static boolean asksNoFollower(Request request) {
        return switch (request) {
            case Request.Get get -> get.asOf() != Request.LATEST && !get.isReread();
            case Request.Scan scan -> scan.asOf() != Request.LATEST;
            default -> false;
        };
    }

    /** A feed may be answered from this node's own sealed replicas. */
    private <T> CompletableFuture<T> onceTimeIsHeard(Call<?> call, Supplier<CompletableFuture<T>> reading) {
        return call instanceof ReadChanges && bearer instanceof NamedUser
                ? guard.warrant()
                        .hearTime()
                        .thenComposeAsync(
                                _ -> {
                                    guard.requireCurrentRights();
                                    return reading.get();
                                },
                                LoopThread.currentLoop())
                : reading.get();
    }

    /** Answers a call, for which the caller needs at least this role, on the node with this id. Call it on the executor, on which the handler then runs too. */
    public CompletableFuture<?> call(
            Call<?> call, Role least, int node, Executor executor, Supplier<CompletableFuture<?>> handler) {
        return Futures.attempt(
                () -> answer(call, least, node, executor, handler).thenApply(Object.class::cast));
    }

    private CompletableFuture<?> answer(
            Call<?> call, Role least, int node, Executor executor, Supplier<CompletableFuture<?>> handler) {
        String action = call.getClass().getSimpleName();
        requireRole(least, action);
        if (least == Role.ADMIN && !AuditEvent.isRoutine(action)) {
            return logged(AuditEvent.start(who, address, action, call), executor, handler);
        }
        if (!(bearer instanceof NamedUser user)) {
            return handler.get();
        }
        if (least == Role.ADMIN) {
            return handler.get().thenApply(reply -> {
                requireRole(Role.ADMIN, action);
                return reply;
            });
        }
        Function<Rights, @Nullable String> objection =
                rights -> least == Role.READ || rights.writable().isAll()
                        ? rights.objectionTo(call)
                        : "may not write all keys, which this needs";
        Object madeUp = blindsOf(user).answerInstead(call, node);
        return madeUp != null
                ? CompletableFuture.completedFuture(madeUp)
                : read(
                        action,
                        objection,
                        () -> onceTimeIsHeard(call, () -> handler.get().thenApply(Object.class::cast))
                                .thenApply(reply -> blindsOf(user).screen(call, reply)));
    }

    /** For a proxy, which reads what the request names with its own rights, and tells of no ranges. */
    public <T> CompletableFuture<T> readFor(Request request, Supplier<CompletableFuture<T>> reading) {
        return read(actionOf(request), rights -> rights.objectionTo(request), reading);
    }

    /** The same for a call. */
    public <T> CompletableFuture<T> readFor(Call<?> call, Supplier<CompletableFuture<T>> reading) {
        return read(
                call.getClass().getSimpleName(),
                rights -> rights.objectionTo(call),
                () -> onceTimeIsHeard(call, reading));
    }

    /** The same for a write. It gets the warrant's end as its deadline. Once applied it is answered, whatever the rights are then. */
    public CompletableFuture<Response.Written> writeFor(
            Write write, Function<Write, CompletableFuture<Response.Written>> writing) {
        if (!(bearer instanceof NamedUser user)) {
            return writing.apply(write);
        }
        long end = guard.warrant().end();
        Function<Rights, @Nullable String> objection = rights -> rights.objectionTo(write);
        return run(WRITE, objection, () -> writing.apply(end < write.deadline() ? write.withDeadline(end) : write))
                .whenComplete((written, _) -> {
                    if (written != null && !written.applied()) {
                        require(user, WRITE, objection);
                    }
                })
                .exceptionallyCompose(failure -> end < write.deadline() && Futures.codeOf(failure) == ErrorCode.EXPIRED
                        ? Futures.failed(ErrorCode.UNAVAILABLE, OUTLASTED)
                        : CompletableFuture.failedFuture(failure));
    }

    /** Fails as {@link #writeFor} would, for lack of rights. */
    public CompletableFuture<Void> requireRightTo(Write write) {
        return run(WRITE, rights -> rights.objectionTo(write), CompletableFuture::allOf);
    }

    /** Whether {@link #writeFor} would find the user's rights enough just now. Nothing is logged. */
    public boolean mayWrite(Write write) {
        if (!(bearer instanceof NamedUser(String name))) {
            return true;
        }
        Rights rights = guard.knowsUsers() ? guard.rightsOf(name) : null;
        return rights != null && rights.objectionTo(write) == null;
    }

    private <T> CompletableFuture<T> read(
            String action, Function<Rights, @Nullable String> objection, Supplier<CompletableFuture<T>> reading) {
        return run(action, objection, reading).thenApply(found -> {
            if (bearer instanceof NamedUser user) {
                require(user, action, objection);
            }
            return found;
        });
    }

    private <T> CompletableFuture<T> run(
            String action, Function<Rights, @Nullable String> objection, Supplier<CompletableFuture<T>> work) {
        return Futures.attempt(() -> bearer instanceof NamedUser user
                        && require(user, action, objection).isConfined()
                ? Futures.attempt(work)
                        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(KeyRedactor.screen(failure)))
                : work.get());
    }

    /** Nothing but a revocation is done before its start has been saved. A user's rights are looked up anew meanwhile. */
    private CompletableFuture<?> logged(AuditEvent start, Executor executor, Supplier<CompletableFuture<?>> handler) {
        CompletableFuture<Void> saved = guard.log().save(start);
        CompletableFuture<?> renewed =
                bearer instanceof NamedUser ? guard.warrant().renew() : CompletableFuture.allOf();
        CompletableFuture<Void> ready = CompletableFuture.allOf(saved, renewed);
        CompletableFuture<Object> done = ready.handleAsync(
                        (_, _) -> {
                            if (saved.isCompletedExceptionally()) {
                                requireRevocation(start, Futures.messageOf(saved.exceptionNow()));
                            }
                            renewed.join();
                            requireRole(Role.ADMIN, start.action());
                            return handler.get().thenApply(Object.class::cast);
                        },
                        ready.isDone() ? Runnable::run : executor)
                .thenCompose(Function.identity());
        return done.handle((_, failure) -> guard.log().save(start.ended(failure)))
                .thenCompose(ending -> saved.isCompletedExceptionally() ? saved : ending)
                .handle((_, _) -> done)
                .thenCompose(Function.identity());
    }

    private static void requireRevocation(AuditEvent unsaved, String problem) {
        if (!unsaved.isRevocation()) {
            throw new StillframeException(
                    ErrorCode.UNAVAILABLE, "the node " + problem + "; mend that, or use another node");
        }
        LOG.warn("{} revokes {}, but this node {}", unsaved.who(), unsaved.details(), problem);
    }

    /** A read that has outlasted its user's rights is refused. A write is not, since it may have been applied. */
    private Response screen(NamedUser user, Request request, Response response) {
        try {
            if (!(request instanceof Request.Attempt)) {
                admit(request);
            }
        } catch (StillframeException refusal) {
            return new Response.Failure(refusal.code(), refusal.getMessage());
        }
        KeyRedactor redactor = blindsOf(user);
        return redactor.readable().isAll() ? response : redactor.screen(request, response);
    }

    private KeyRedactor blindsOf(NamedUser user) {
        Rights rights = guard.rightsOf(user.name());
        return new KeyRedactor(rights == null ? KeySet.NONE : rights.readable());
    }

    private Rights require(NamedUser user, String action, Function<Rights, @Nullable String> objection) {
        Rights rights = rightsOf(user, action);
        String found = objection.apply(rights);
        if (found != null) {
            throw refuse(action, "user " + user.name() + " " + found);
        }
        return rights;
    }

    /** Clients take NOPERM as final, so a refusal needs current rights too. */
    private Rights rightsOf(NamedUser user, String action) {
        guard.requireCurrentRights();
        Rights rights = guard.rightsOf(user.name());
        if (rights == null) {
            throw refuse(
                    action,
                    "user " + user.name() + " is revoked, or has been given no rights, or none since `range repair`");
        }
        return rights;
    }

    private StillframeException refuse(String action, String reason) {
        guard.log().record(AuditEvent.refusal(who, address, action, reason));
        return new StillframeException(ErrorCode.NOPERM, reason);
    }

    private static String actionOf(Request request) {
        return request instanceof Request.Attempt ? WRITE : request.getClass().getSimpleName();
    }

    private static Role leastRole(Request request) {
        return switch (request) {
            case Request.Get get -> get.forResults() ? Role.NODE : Role.READ;
            case Request.Time _ -> Role.READ;
            case Request.Attempt _ -> Role.WRITE;
            case Request.Scan scan -> scan.restoreJob() == Request.NO_JOB ? Role.READ : Role.NODE;
            default -> Role.NODE;
        };
    }
}
