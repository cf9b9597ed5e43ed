package io.stillframe.peers;

import io.stillframe.net.Tls;
import io.stillframe.protocol.Request;
import io.stillframe.workload.Driver;
import io.stillframe.workload.NativeDriver;
import io.stillframe.workload.Part;
import io.stillframe.workload.RedisDriver;
import io.stillframe.workload.TrafficOptions;
import io.stillframe.workload.Workload;
import io.stillframe.workload.WorkloadOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Takes the options of a load or a run on each line, with times in seconds, and answers with its report. */
final class Generator {
    @Option(names = "--store", required = true)
    Store store;

    @Option(names = "--addr", required = true, split = ",")
    List<String> addresses;

    @Option(names = "--certs")
    @Nullable
    Path certs;

    @Option(names = "--load")
    boolean load;

    @Option(names = "--audit")
    boolean audit;

    @Mixin
    WorkloadOptions data;

    @Mixin
    TrafficOptions traffic;

    enum Store {
        STILLFRAME,
        STILLFRAME_REDIS,
        ETCD,
        IGNITE,
        POSTGRES,
        VALKEY
    }

    static void main() throws Exception {
        new Conversation().serve(line -> parse(line).execute());
    }

    private static Generator parse(String line) {
        Generator generator = new Generator();
        new CommandLine(generator)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Duration.class, seconds -> Duration.ofSeconds(Long.parseLong(seconds)))
                .parseArgs(line.split(" "));
        return generator;
    }

    private Object execute() throws IOException, InterruptedException {
        try (Workload workload = new Workload(data, certs == null ? null : Tls.load(certs), drivers())) {
            if (load) {
                workload.load(Part.WHOLE, _ -> {});
                return data.keys;
            }
            if (audit) {
                return workload.audit(Request.LATEST, _ -> {});
            }
            return workload.run(traffic, () -> false, _ -> {});
        }
    }

    private Driver.Factory drivers() {
        return switch (store) {
            case STILLFRAME -> NativeDriver.factory(addresses);
            case STILLFRAME_REDIS -> RedisDriver.factory(addresses);
            case ETCD -> (_, loop, index) -> BulkLoader.wrapIf(load, loop, new EtcdDriver(loop, addresses, index));
            case IGNITE -> (_, loop, _) -> BulkLoader.wrapIf(load, loop, new IgniteDriver(loop, addresses));
            case POSTGRES -> (_, loop, _) -> new PostgresDriver(loop, addresses.getFirst());
            case VALKEY ->
                (environment, loop, index) -> new ValkeyDriver(environment, loop, addresses.getFirst(), index);
        };
    }
}
