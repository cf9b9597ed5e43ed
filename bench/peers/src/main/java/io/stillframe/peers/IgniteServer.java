package io.stillframe.peers;

import java.nio.file.Path;
import java.util.List;
import org.apache.ignite.Ignite;
import org.apache.ignite.Ignition;
import org.apache.ignite.cache.CacheAtomicityMode;
import org.apache.ignite.cluster.ClusterState;

/** One Ignite server. Its arguments are the addresses of all servers, its own index among them, and its directory. */
final class IgniteServer {
    private static final String SNAPSHOT = "backup";

    private IgniteServer() {}

    static void main(String[] arguments) throws Exception {
        Conversation conversation = new Conversation();
        Ignite ignite = Ignition.start(IgniteSettings.server(
                List.of(arguments[0].split(",")), Integer.parseInt(arguments[1]), Path.of(arguments[2])));
        conversation.say("started");
        conversation.serve(command -> {
            execute(ignite, command);
            return "done";
        });
    }

    private static void execute(Ignite ignite, String command) {
        switch (command) {
            case "activate" -> {
                ignite.cluster().state(ClusterState.ACTIVE);
                ignite.createCache(IgniteSettings.cache(IgniteSettings.CACHE, CacheAtomicityMode.ATOMIC));
            }
            case "open-bank" ->
                ignite.createCache(IgniteSettings.cache(IgniteSettings.BALANCES, CacheAtomicityMode.TRANSACTIONAL));
            case "snapshot" -> ignite.snapshot().createSnapshot(SNAPSHOT).get();
            case "destroy" -> ignite.destroyCache(IgniteSettings.CACHE);
            case "restore" ->
                ignite.snapshot()
                        .restoreSnapshot(SNAPSHOT, List.of(IgniteSettings.CACHE))
                        .get();
            default -> throw new IllegalArgumentException("unknown command: " + command);
        }
    }
}
