package io.stillframe.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.machine.NettyEnvironment;
import io.stillframe.meta.Admin.Description;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.Simulator;
import io.stillframe.slow.Recorder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SiteTest {
    private String catchingUp;
    private FindSuccessor.Reply notice;

    @ParameterizedTest
    @CsvSource({
        ", , 0, paused, 200",
        ", standby, 0, standby, 503",
        ", restoring, 0, restoring, 503",
        "another has taken its place, , 0, closed, 503",
        "another has taken its place, standby, 0, standby, 503",
        ", serving, 7, serving, 503"
    })
    void clientsAreRoutedByTheClustersRoleAndRestartsArePacedWithoutIt(
            String closedBecause, String role, long undeclaredSince, String shown, int code) {
        Site site = siteOf(new Description(2, "cluster", true, null, List.of(), false));
        notice = new FindSuccessor.Reply(closedBecause, null, role, undeclaredSince);

        assertThat(site.get("/readyz", null).join().status().code()).isEqualTo(code);
        assertThat(site.get("/readyz?node", null).join().status().code()).isEqualTo(200);
        assertThat(new String(site.get("/metrics", Role.READ).join().body(), UTF_8))
                .contains("stillframe_role{role=\"" + shown + "\"} 1");
        catchingUp = "node 1 to answer";
        assertThat(site.get("/readyz?node", null).join().status().code()).isEqualTo(503);
    }

    @Test
    void aNodeThatServesIsReadyOnlyOnceItHasCaughtUp() {
        Site site = siteOf(new Description(2, "cluster", true, null, List.of(), false));
        catchingUp = "node 1 to answer";
        assertThat(site.get("/readyz", Role.READ).join().status().code()).isEqualTo(503);

        catchingUp = null;
        assertThat(site.get("/readyz", Role.READ).join().status().code()).isEqualTo(200);
    }

    @Test
    void aServingNodeWhoseReplicasWaitForAPeerSaysSoWithoutAMetadataLeader() {
        Site site = siteOf(new Description(2, "cluster", true, null, List.of(1), false));

        HttpAnswer readiness = site.get("/readyz", Role.READ).join();
        assertThat(readiness.status().code()).isEqualTo(503);
        assertThat(new String(readiness.body(), UTF_8)).contains("stillframe node lost 1");
        assertThat(new String(site.get("/metrics", Role.READ).join().body(), UTF_8))
                .contains("stillframe_awaited_nodes 1");
    }

    @Test
    void aNodeWhoseDiskHangsIsNotReady() {
        Site site = siteOf(new Description(2, "cluster", true, null, List.of(), true));

        HttpAnswer readiness = site.get("/readyz", Role.READ).join();
        assertThat(readiness.status().code()).isEqualTo(503);
        assertThat(new String(readiness.body(), UTF_8)).contains("its disk");
    }

    @Test
    void silentSocketsDoNotFailTheHealthCheck() throws IOException {
        List<Socket> sockets = new ArrayList<>();
        try (NettyEnvironment environment = NettyEnvironment.forClient(null)) {
            Site site = siteOf(new Description(2, "cluster", true, null, List.of(), false));
            int port = ((InetSocketAddress)
                            HttpPort.open(environment, "127.0.0.1:0", site).localAddress())
                    .getPort();
            while (sockets.size() < 600) {
                sockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
            }
            Socket check = sockets.getLast();
            check.getOutputStream().write("GET /healthz HTTP/1.1\r\n\r\n".getBytes(UTF_8));

            assertThat(new String(check.getInputStream().readAllBytes(), UTF_8)).startsWith("HTTP/1.1 200");
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private Site siteOf(Description node) {
        Site.Leader none = new Site.Leader() {
            @Override
            public <R> CompletableFuture<R> ask(Call<R> call) {
                return Futures.failed(ErrorCode.UNAVAILABLE, "no leader");
            }
        };
        Metrics metrics =
                new Metrics(new Simulator(1).newMachine("node").start().memory(), null, new Recorder(System::nanoTime));
        return new Site(
                () -> node,
                () -> catchingUp,
                () -> notice,
                none,
                () -> Futures.failed(ErrorCode.UNAVAILABLE, "no diagnosis"),
                () -> CompletableFuture.completedFuture(0L),
                metrics,
                Runnable::run);
    }
}
