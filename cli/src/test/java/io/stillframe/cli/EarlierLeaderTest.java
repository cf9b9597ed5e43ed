package io.stillframe.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.machine.NettyEnvironment;
import io.stillframe.meta.Admin;
import io.stillframe.net.Connection.Role;
import io.stillframe.net.Loopback;
import io.stillframe.protocol.Call;
import io.stillframe.rpc.Self;
import io.stillframe.rpc.server.RpcServer;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands against a stand-in for a metadata leader of version 0.5.0, which takes a first key whatever the nodes run. */
class EarlierLeaderTest {
    private record Identity(String clusterId, int nodeId, long now) implements Self {}

    @AutoClose
    private final NettyEnvironment node = NettyEnvironment.forClient(null);

    @Test
    void itIsGivenNoFirstKey(@TempDir Path folder) {
        String address = Loopback.freeAddress();
        AtomicBoolean given = new AtomicBoolean();
        new RpcServer(node, new Identity("blue", 1, 0))
                .onCall(
                        Admin.Describe.class,
                        Role.READ,
                        _ -> CompletableFuture.completedFuture(
                                new Admin.Description(1, "blue", true, null, null, false)))
                .onCall(ScheduleCalls.ChangeKey.class, Role.ADMIN, _ -> {
                    given.set(true);
                    return CompletableFuture.completedFuture(new Call.Ok());
                })
                .listen(address);

        Launcher.Outcome outcome = new Launcher(folder, Map.of("STILLFRAME_ADDR", address))
                .run("backup", "change-key", folder.toUri(), "--new-key-file", "key");

        String reason = "the leader was given the key";
        KnownIssue.expectedToFail(
                reason, () -> assertThat(given).as("%s: %s", reason, outcome).isFalse());
    }
}
