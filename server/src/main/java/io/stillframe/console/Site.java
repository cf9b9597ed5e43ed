package io.stillframe.console;

import static io.netty.handler.codec.http.HttpResponseStatus.FORBIDDEN;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.stillframe.history.RoleKind;
import io.stillframe.meta.Admin.Description;
import io.stillframe.meta.PeerWait;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.protocol.Json;
import io.stillframe.slow.Diagnosis;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What each path answers, and to whom. */
final class Site {
    private static final Map<String, String> FILE_TYPES = Map.of(
            "index.html", "text/html; charset=utf-8",
            "console.css", "text/css; charset=utf-8",
            "console.js", "text/javascript; charset=utf-8",
            "charts.js", "text/javascript; charset=utf-8",
            "dom.js", "text/javascript; charset=utf-8",
            "icon.svg", "image/svg+xml");

    /** The metadata leader. Any thread may ask, and hears within a few seconds if there is none. */
    interface Leader {
        <R> CompletableFuture<R> ask(Call<R> call);
    }

    private final Supplier<Description> node;
    private final Supplier<@Nullable String> catchingUp;
    private final Supplier<FindSuccessor.@Nullable Reply> notice;
    private final Leader leader;
    private final Supplier<CompletableFuture<Diagnosis>> whySlow;
    private final Supplier<CompletableFuture<Long>> scannedBytes;
    private final Metrics metrics;
    private final Executor worker;

    /** The worker renders pages, which is too slow for the loops that carry traffic. */
    Site(
            Supplier<Description> node,
            Supplier<@Nullable String> catchingUp,
            Supplier<FindSuccessor.@Nullable Reply> notice,
            Leader leader,
            Supplier<CompletableFuture<Diagnosis>> whySlow,
            Supplier<CompletableFuture<Long>> scannedBytes,
            Metrics metrics,
            Executor worker) {
        this.node = node;
        this.catchingUp = catchingUp;
        this.notice = notice;
        this.leader = leader;
        this.whySlow = whySlow;
        this.scannedBytes = scannedBytes;
        this.metrics = metrics;
        this.worker = worker;
    }

    /** The role is null for a caller who showed no certificate, such as a load balancer's probe. */
    CompletableFuture<HttpAnswer> get(String uri, @Nullable Role role) {
        QueryStringDecoder asked = new QueryStringDecoder(uri);
        String path = asked.rawPath();
        if (path.equals("/healthz")) {
            return completedFuture(HttpAnswer.text(OK, "ok"));
        }
        if (path.equals("/readyz")) {
            return completedFuture(readiness(node.get(), asked.rawQuery().equals("node"), role));
        }
        if (role == null) {
            return completedFuture(HttpAnswer.text(FORBIDDEN, "Connect with a client certificate of this cluster."));
        }
        return switch (path) {
            case "/metrics" -> scrape(node.get());
            case "/api/overview" -> overview(role);
            case "/api/why-slow" ->
                whySlow.get().thenApplyAsync(found -> HttpAnswer.ok("application/json", Json.toBytes(found)), worker);
            default -> CompletableFuture.supplyAsync(() -> file(path), worker);
        };
    }

    /** Restarts are paced by the node alone, since a standby's are too. Earlier releases ignore the query, and answer just that. */
    private HttpAnswer readiness(Description node, boolean ofNodeAlone, @Nullable Role role) {
        String obstacle = catchingUp.get();
        String ofCluster = ofNodeAlone ? null : awaitedOfCluster(notice.get());
        String reason;
        if (!node.serving()) {
            reason = node.waitingFor();
        } else if (node.diskHangs()) {
            reason = "its disk";
        } else if (obstacle != null) {
            reason = obstacle;
        } else if (!node.awaitedNodes().isEmpty()) {
            reason = PeerWait.describe(node.awaitedNodes());
        } else if (ofCluster != null) {
            reason = ofCluster;
        } else {
            return HttpAnswer.text(OK, "ready");
        }
        return HttpAnswer.text(SERVICE_UNAVAILABLE, role == null ? "not ready" : "not ready: waiting for " + reason);
    }

    private static @Nullable String awaitedOfCluster(FindSuccessor.@Nullable Reply notice) {
        RoleKind role = RoleKind.of(notice);
        if (!role.takesClients()) {
            return "the cluster to serve; its role is " + role;
        }
        return notice != null && notice.undeclaredSince() != 0 ? "`stillframe declare-successor`" : null;
    }

    private CompletableFuture<HttpAnswer> scrape(Description node) {
        return leader.ask(new ConsoleCalls.GetFigures(node.id()))
                .exceptionally(_ -> null)
                .thenCombineAsync(
                        scannedBytes.get(),
                        (figures, scanned) -> metrics.scrape(node, RoleKind.of(notice.get()), scanned, figures),
                        worker);
    }

    private CompletableFuture<HttpAnswer> overview(Role role) {
        boolean admin = role.compareTo(Role.ADMIN) >= 0;
        return leader.ask(new ConsoleCalls.GetOverview())
                .thenApplyAsync(
                        all -> HttpAnswer.ok("application/json", Json.toBytes(admin ? all : all.withoutBackups())),
                        worker);
    }

    private static HttpAnswer file(String path) {
        String name = path.equals("/") ? "index.html" : path.replaceFirst("^/", "");
        String type = FILE_TYPES.get(name);
        if (type == null) {
            return HttpAnswer.text(NOT_FOUND, "No such page. Try /, /metrics, /healthz or /readyz.");
        }
        try (InputStream in = Objects.requireNonNull(Site.class.getResourceAsStream(name))) {
            return HttpAnswer.ok(type, in.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
