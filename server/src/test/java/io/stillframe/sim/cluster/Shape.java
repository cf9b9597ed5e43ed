package io.stillframe.sim.cluster;

import io.stillframe.sim.Simulator;
import io.stillframe.wal.WalOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** What a seed chooses before its run begins. Sizes and times are tiny, so that rare paths become common. */
record Shape(
        String hostPrefix,
        int nodes,
        int replicas,
        int users,
        Duration thinkTimeMax,
        int valueBytesMax,
        int pageVersionsMax,
        Duration faultGapMax,
        Duration changeGapMax,
        WalOptions log,
        long requestBytes,
        Set<Extra> extras,
        Map<String, String> settings) {

    static Shape choose(Simulator simulator, Set<Extra> extras) {
        return choose(simulator, extras, "m");
    }

    static Shape choose(Simulator simulator, Set<Extra> extras, String hostPrefix) {
        int nodes = simulator.pick(List.of(3, 3, 4, 4, 4, 5, 5, 6, 7));
        int replicas = nodes >= 5 && simulator.chance(0.4) ? 5 : 3;
        Map<String, String> settings = new TreeMap<>();
        settings.put("replication.factor", Integer.toString(replicas));
        settings.put("replication.dead-after", "5s");
        settings.put("history.retention", simulator.pick(List.of("2s", "2s", "6s", "4h")));
        settings.put("export.page-size", simulator.pick(List.of("1KiB", "1KiB", "1MiB")));
        settings.put("export.rate", simulator.pick(List.of("4KiB", "32KiB", "unlimited")));
        settings.put("export.slots", simulator.pick(List.of("1", "4")));
        settings.put("export.from", simulator.pick(List.of("followers", "followers", "leaders")));
        settings.put("restore.rate", simulator.pick(List.of("4KiB", "unlimited")));
        settings.put("range.max-size", simulator.pick(List.of("64KiB", "512MiB")));
        settings.put("range.merge-after", simulator.pick(List.of("2s", "5m")));
        settings.put("replication.check-rate", simulator.pick(List.of("1MiB", "16MiB")));
        if (extras.contains(Extra.FEEDS)) {
            settings.put("history.retention", simulator.pick(List.of("2s", "6s", "4h", "4h", "4h")));
            settings.put("export.rate", simulator.pick(List.of("32KiB", "unlimited")));
        }
        if (extras.contains(Extra.LARGE_VALUES)) {
            settings.put("export.rate", simulator.pick(List.of("16MiB", "unlimited")));
            settings.put("restore.rate", "unlimited");
        }
        // Jobs need stretches of service, or a seed would finish only one or two.
        long calm = extras.stream().anyMatch(Extra::isActivity) ? 3 : 1;
        return new Shape(
                hostPrefix,
                nodes,
                replicas,
                simulator.random().nextInt(2, 5),
                Duration.ofMillis(simulator.pick(List.of(60, 150, 150, 1000))),
                simulator.pick(List.of(1, 100, 1500)),
                simulator.pick(List.of(3, 20, Integer.MAX_VALUE)),
                Duration.ofMillis(simulator.pick(List.of(600, 1500, 4000)) * calm),
                Duration.ofMillis(simulator.pick(List.of(300, 1000, 4000))),
                new WalOptions(
                        simulator.pick(List.of(8L << 10, 64L << 10, 1L << 20)),
                        2048,
                        8192,
                        simulator.pick(List.of(1L << 10, 1L << 20))),
                simulator.chance(0.2) ? tinyRequestBytes(simulator) : 96L << 20,
                extras,
                settings);
    }

    /** Room for one request of each kind, or for a few. */
    private static long tinyRequestBytes(Simulator simulator) {
        return simulator.pick(List.of(1L, 10_000L));
    }

    static String address(String host) {
        return host + ":7400";
    }

    static String redisAddress(String host) {
        return host + ":7401";
    }

    boolean has(Extra extra) {
        return extras.contains(extra);
    }

    Duration retention() {
        return Duration.parse("PT" + settings.get("history.retention"));
    }

    List<String> hosts() {
        return IntStream.rangeClosed(1, nodes)
                .mapToObj(number -> hostPrefix + number)
                .toList();
    }

    List<String> addresses() {
        return hosts().stream().map(Shape::address).toList();
    }
}
