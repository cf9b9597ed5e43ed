package io.stillframe.cli;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.Destinations;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.DataFileWriter;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.Positions;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.machine.NettyEnvironment;
import io.stillframe.meta.Admin;
import io.stillframe.net.Connection.Role;
import io.stillframe.net.Tls;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Locate;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.rpc.Self;
import io.stillframe.rpc.server.RpcServer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Runs typical commands against a stand-in for a node, so that the JVM can record the classes that they load. The
 * launcher does this once, and starts later commands from that record. What the commands answer does not matter.
 * The one argument is a directory of throw-away certificates.
 */
final class Rehearsal {
    private static final List<String> COMMANDS = List.of(
            "status", "range list", "config list", "backup create a --as-of 1", "job wait 1", "get a", "put a b");

    private static final Duration TIME_MAX = Duration.ofSeconds(10);

    /** A client refuses a node that is in no cluster. */
    private record StandIn(String clusterId, int nodeId, long now) implements Self {}

    private Rehearsal() {}

    public static void main(String[] args) throws IOException, InterruptedException {
        WarmUp.begin("--certs");
        WarmUp.await();
        Path certs = Path.of(args[0]);
        readABackup(certs);
        String address = LocalPorts.HOST + ":" + LocalPorts.freeBasePort(1);
        try (NettyEnvironment environment = NettyEnvironment.forClient(Tls.load(certs, Role.NODE));
                RpcServer node = new RpcServer(environment, new StandIn("rehearsal", 1, 1))) {
            standIn(node, address).listen(address);
            // The user's first command waits for this, so it must end even if a command does not.
            environment.newLoop("deadline").schedule(TIME_MAX, () -> System.exit(0));
            for (String command : COMMANDS) {
                run(command + " --addr " + address, "--certs=" + certs);
                run(command + " --json --addr " + address, "--certs=" + certs);
            }
        }
        run("--help");
    }

    /** Without this, loading classes takes most of the time of a read from a collection. */
    private static void readABackup(Path folder) {
        Path collection = folder.resolve("collection");
        Path keyFile = folder.resolve("backup.key");
        run("backup new-key", keyFile.toString());
        try (Archive archive = Archive.open(collection.toString(), keyFile)) {
            Random random = new Random();
            archive.ownership().claim("rehearsal", false, random);
            archive.marks().mark("full");
            DataFileWriter file = archive.newFile("full", random);
            file.add(new Version(Key.of("a"), 1, new byte[1]));
            file.endPiece(Positions.EDGE, Positions.EDGE);
            archive.publish(new BackupSpec("full", "rehearsal", Kind.FULL, 0, 1, List.of()), file.upload(), random);
        }
        run("get a --json", "--from=" + collection, "--key-file=" + keyFile);
        run("history a", "--from=" + collection, "--key-file=" + keyFile);
        Destinations.rehearse();
    }

    private static void run(String command, String... more) {
        String[] words = Stream.concat(Stream.of(command.split(" ", -1)), Stream.of(more))
                .toArray(String[]::new);
        Main.parserFor(words).execute(words);
    }

    private static RpcServer standIn(RpcServer node, String address) {
        reply(node, Admin.Describe.class, Admin.Description.class, "{'serving': true}");
        reply(node, Admin.GetStatus.class, Admin.Status.class, """
                {'meta_voters': [1], 'protections': [{}], 'warnings': [],
                 'nodes': [{'zone': '', 'state': 'active', 'exports': {}, 'disk': {}}]}""");
        reply(node, Admin.ListRanges.class, Admin.RangeList.class, """
                {'ranges': [{'start': '', 'end': 'YQ==', 'replicas': [1], 'learners': []}]}""");
        reply(node, Admin.ListSettings.class, Admin.SettingList.class, "{'settings': [{}]}");
        String job = "{'kind': 'full', 'state': 'complete', 'as_of': '1'}";
        reply(node, JobCalls.ShowJob.class, JobInfo.class, job);
        reply(node, JobCalls.CreateBackup.class, JobInfo.class, job);
        Route everything = new Route(new RangeDescriptor(2, 1, Span.ALL, List.of(1), List.of(), false), 1, 1);
        Locate.Reply routes = new Locate.Reply(List.of(everything), Map.of(1, address));
        return node.onCall(Locate.class, Role.READ, _ -> completedFuture(routes))
                .onRequest((_, answer) -> answer.accept(new Response.Failure(ErrorCode.ERR, "only a rehearsal")));
    }

    private static <R, C extends Call<R>> void reply(RpcServer node, Class<C> call, Class<R> type, String json) {
        R reply = Json.fromBytes(json.replace('\'', '"').getBytes(StandardCharsets.UTF_8), type);
        node.onCall(call, Role.READ, _ -> completedFuture(reply));
    }
}
