package io.stillframe.access;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.meta.UserCalls.RevokeUser;
import io.stillframe.net.Bearer.NamedUser;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FindLeaders;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Locate;
import io.stillframe.protocol.Now;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Scanned;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PassTest {
    private static final Key OWN = Key.of("m/1");
    private static final Key OTHER = Key.of("z");
    private static final Span RANGE = new Span(Key.of("a/secret"), Key.of("z/secret"));

    private final List<AuditEvent> events = new ArrayList<>();
    private final Guard guard = new Guard(events::add, true);
    private final Pass pass = guard.passFor(new NamedUser("ann"), "here");

    record AddedLater() implements Call<Call.Ok> {}

    @BeforeEach
    void giveRights() {
        guard.setUsers(Map.of("ann", new User(List.of(), List.of(Key.of("m/")), false, false)));
    }

    @Test
    void aCommandWaitsUntilItsStartIsSavedAndOnlyARevocationGoesOnWithout() {
        CompletableFuture<Void> saved = new CompletableFuture<>();
        AuditLog slow = new AuditLog() {
            @Override
            public void record(AuditEvent event) {}

            @Override
            public CompletableFuture<Void> save(AuditEvent event) {
                return saved;
            }
        };
        Pass admin = new Guard(slow, true).passFor(Role.ADMIN, "there");
        List<Call<?>> done = new ArrayList<>();
        Stream.of(new AddedLater(), new RevokeUser("ann"))
                .forEach(call -> admin.call(call, Role.ADMIN, 1, Runnable::run, () -> completedFuture(done.add(call))));
        assertThat(done).isEmpty();

        saved.completeExceptionally(new StillframeException(ErrorCode.UNAVAILABLE, "it hangs"));

        assertThat(done).containsExactly(new RevokeUser("ann"));
    }

    @Test
    void aCommandThatMayHaveTakenEffectIsNotLoggedAsFailed() {
        for (ErrorCode code : List.of(ErrorCode.UNKNOWN, ErrorCode.ISSUED_TOO_LONG_AGO, ErrorCode.ERR)) {
            guard.passFor(Role.ADMIN, "there")
                    .call(new AddedLater(), Role.ADMIN, 1, Runnable::run, () -> Futures.failed(code, "no"));
        }

        assertThat(events)
                .map(AuditEvent::outcome)
                .containsExactly("started", "unknown", "started", "unknown", "started", "failed");
    }

    @Test
    void aNewKindOfCallIsRefusedToAConfinedUserAndLoggedForAnAdministrator() {
        for (Role least : Role.values()) {
            assertForbidden(pass.call(new AddedLater(), least, 1, Runnable::run, () -> completedFuture("secret")));
        }
        guard.passFor(Role.ADMIN, "there")
                .call(new AddedLater(), Role.ADMIN, 1, Runnable::run, () -> completedFuture("done"));

        assertThat(events)
                .map(AuditEvent::outcome)
                .containsExactly("refused", "refused", "refused", "refused", "started", "ok");
    }

    @Test
    void noAnswerOrErrorShowsARangesBounds() {
        Route route = new Route(new RangeDescriptor(7, 1, RANGE, List.of(1), List.of(), false), 1, 1);
        Request scan = new Request.Scan(Span.ofPrefix(OWN), Request.LATEST, 1, Request.NO_JOB);
        Stream<Response> answers = Stream.of(
                new Response.Redirect(route),
                new Response.Done(1, RANGE),
                new Response.Rows(List.of(), RANGE.end()),
                new Response.Failure(ErrorCode.UNAVAILABLE, RANGE + " has no leader"));

        assertThat(answers.map(answer -> serve(scan, () -> answer).toString()))
                .noneMatch(shown -> shown.contains("secret"));
        assertThat(pass.readFor(new Now(), () -> Futures.failed(ErrorCode.UNAVAILABLE, RANGE + " has no leader"))
                        .exceptionNow())
                .hasMessageNotContaining("secret");
    }

    @Test
    void nothingIsToldOfTheRangeOfAnotherKey() {
        assertThat(serve(new Request.Time(OTHER), () -> new Response.Done(1, RANGE)))
                .isEqualTo(new Response.Done(5, Span.ALL.withStart(Key.of("m0"))));
        Supplier<CompletableFuture<?>> terms =
                () -> completedFuture(new FindLeaders.Reply(List.of(3L, 4L), List.of(1, 2)));
        assertThat(pass.call(new FindLeaders(List.of(OWN, OTHER)), Role.READ, 1, Runnable::run, terms)
                        .resultNow())
                .isEqualTo(new FindLeaders.Reply(List.of(3L, 0L), List.of(1, 0)));
    }

    @ParameterizedTest
    @ValueSource(ints = {Limits.KEY_BYTES_MAX - 1, Limits.KEY_BYTES_MAX, Limits.KEY_BYTES_MAX + 1})
    void theRoutesOfALongHiddenKeyHaveBoundsThatAClientMaySend(int length) {
        Key hidden = Key.of("c".repeat(length));
        Locate.Reply reply = (Locate.Reply)
                pass.call(new Locate(hidden, 1), Role.READ, 1, Runnable::run, () -> completedFuture("secret"))
                        .resultNow();

        assertThat(reply.routes()).map(route -> route.range().span()).hasSize(2).allSatisfy(span -> {
            assertThat(span.contains(hidden)).isTrue();
            assertThat(span.contains(OWN)).isFalse();
            assertThat(Math.max(span.start().length(), span.end().length())).isLessThanOrEqualTo(Limits.KEY_BYTES_MAX);
        });
    }

    @Test
    void aWriteCannotTestOtherKeys() {
        Write write = new Write(List.of(), List.of(Step.delete(OWN)), false);
        Response.Written written = new Response.Written(1, true, List.of());
        Function<Write, CompletableFuture<Response.Written>> applied = _ -> completedFuture(written);

        assertThat(pass.writeFor(write, applied)).isCompletedWithValue(written);
        assertForbidden(pass.writeFor(write.withConditions(List.of(new Condition.AtLeast(OTHER, 1))), applied));
        assertForbidden(pass.writeFor(write.withScans(List.of(new Scanned(Span.ALL, 1))), applied));
    }

    @Test
    void aReadUnderWayIsRefusedOnceItsUserIsRevoked() {
        Response answer = serve(new Request.Get(List.of(OWN), Request.LATEST), () -> {
            guard.setUsers(Map.of("ann", User.REVOKED));
            return new Response.Values(List.of(Version.absent(OWN)));
        });

        assertThat(((Response.Failure) answer).code()).isEqualTo(ErrorCode.NOPERM);
    }

    @Test
    void aNodeThatMayHaveMissedAGrantDoesNotCallItsUserForbidden() {
        guard.setUsers(Map.of("revoked", User.REVOKED));
        for (String name : List.of("unknown", "revoked")) {
            Pass held = guard.passFor(new NamedUser(name), "here");
            Supplier<CompletableFuture<?>> read = () -> held.readFor(new Now(), () -> completedFuture(5L));

            guard.serveUsersWhile(() -> false);
            assertThat(Futures.codeOf(read.get().exceptionNow())).isEqualTo(ErrorCode.UNAVAILABLE);

            guard.serveUsersWhile(() -> true);
            assertForbidden(read.get());
        }
    }

    @Test
    void prefixesThatAdjoinOrNestMakeOneSpan() {
        KeySet keys = new KeySet(Stream.of("b", "ab", "a", "d").map(Key::of));

        assertThat(keys.spanAt(Key.of("abc"))).isEqualTo(new Span(Key.of("a"), Key.of("c")));
        assertThat(keys.contains(new Span(Key.of("b"), Key.of("d1")))).isFalse();
        assertThat(keys.contains(Span.ALL.withStart(Key.of("d")))).isFalse();
    }

    @Test
    void aNameCannotAddToItsCertificatesSubject() {
        assertThatThrownBy(() -> new NamedUser("node,O=Stillframe")).hasMessageContaining("cannot name a user");
    }

    private Response serve(Request request, Supplier<Response> node) {
        CompletableFuture<Response> shown = new CompletableFuture<>();
        pass.admit(request);
        pass.serve(request, () -> completedFuture(5L), (_, reply) -> reply.accept(node.get()), shown::complete);
        return shown.resultNow();
    }

    private static void assertForbidden(CompletableFuture<?> answer) {
        assertThat(Futures.codeOf(answer.exceptionNow())).isEqualTo(ErrorCode.NOPERM);
    }
}
