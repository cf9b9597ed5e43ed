package io.stillframe.examples;

import io.stillframe.client.ClientOptions;
import io.stillframe.client.StillframeClient;
import io.stillframe.net.Tls;
import java.nio.file.Path;

/** Finds the cluster as the command line does. */
public final class Clients {
    private Clients() {}

    public static StillframeClient fromEnvironment() {
        String addresses = System.getenv().getOrDefault("STILLFRAME_ADDR", "127.0.0.1:7400");
        String certs = System.getenv("STILLFRAME_CERTS");
        return StillframeClient.connect(
                ClientOptions.of(addresses.split(",", -1)), certs == null ? null : Tls.load(Path.of(certs)));
    }
}
