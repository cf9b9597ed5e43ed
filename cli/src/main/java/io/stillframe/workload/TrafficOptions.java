package io.stillframe.workload;

import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a run asks of the store, and when. */
public final class TrafficOptions {
    /** Half of its writes depend on what is stored, and it keeps adding keys. */
    static final Map<Kind, Integer> PAYMENTS =
            Map.of(Kind.GET, 78, Kind.PUT, 11, Kind.INSERT, 4, Kind.CONDITIONAL, 4, Kind.CREDIT, 2, Kind.DELETE, 1);

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Open loop: start N operations a second, each timed from when it was due."
                    + " Default: closed loop, as fast as answers come.")
    public double rate;

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            description = "How long to measure, rounded up to whole windows. Default: 30s.")
    public Duration duration = Duration.ofSeconds(30);

    @Option(
            names = "--warm-up",
            paramLabel = "TIME",
            description = "Traffic that is checked but not timed. It lasts until the next window starts. Default: 5s.")
    public Duration warmUp = Duration.ofSeconds(5);

    /** Windows start at multiples of this on the wall clock, so that those of several processes can be merged. */
    @Option(
            names = "--window",
            paramLabel = "TIME",
            description = "The length of each window of the report. Default: 5s.")
    public Duration window = Duration.ofSeconds(5);

    @Option(
            names = "--mix",
            split = "\\s*,\\s*",
            splitSynopsisLabel = ",",
            paramLabel = "KIND=WEIGHT",
            description = "Kinds: get, absent, multiget, scan, reverse, asof, put, conditional, transfer, increment,"
                    + " insert, delete, credit, pay, charge. Default: get=78,put=22.")
    public Map<Kind, Integer> mix = new EnumMap<>(Map.of(Kind.GET, 78, Kind.PUT, 22));

    @Option(
            names = "--payments",
            description =
                    "The payments mix, in place of --mix: get=78,put=11,insert=4,conditional=4,credit=2,delete=1.")
    void usePaymentsMix(boolean use) {
        if (use) {
            mix = new EnumMap<>(PAYMENTS);
        }
    }

    @Option(
            names = "--ledger",
            description = "The payments mix, but a fifth of its writes are pay and charge, in equal parts.")
    public void useLedgerMix(boolean use) {
        if (use) {
            mix = new EnumMap<>(Map.of(Kind.PAY, 22, Kind.CHARGE, 22));
            PAYMENTS.forEach((kind, weight) -> mix.put(kind, weight * (kind.writes ? 8 : 10)));
        }
    }

    @Option(
            names = "--distribution",
            paramLabel = "NAME",
            description = "zipfian: hot keys lie scattered. hotspot: they lie together. uniform. rising: each put makes"
                    + " a new last key, and gets read the latest. Default: zipfian.")
    public Distribution distribution = Distribution.ZIPFIAN;

    @Option(names = "--skew", paramLabel = "X", description = "The zipfian exponent. Default: ${DEFAULT-VALUE}.")
    public double skew = 0.99;

    @Option(names = "--move-every", paramLabel = "TIME", description = "Move the hot keys this often. Default: never.")
    public Duration moveEvery = Duration.ZERO;

    @Option(names = "--batch", paramLabel = "N", description = "Keys in a multiget or scan. Default: ${DEFAULT-VALUE}.")
    public int batch = 10;

    @Option(
            names = "--counters",
            paramLabel = "N",
            description = "Keys that increments share. Default: ${DEFAULT-VALUE}.")
    public int counters = 1;

    @Option(
            names = "--record",
            paramLabel = "FILE",
            description = "Note acknowledged puts in a new file, 24 bytes each, for 'workload check'.")
    public @Nullable Path record;

    @Option(names = "--sample", paramLabel = "N", description = "Record only one key in N. Default: ${DEFAULT-VALUE}.")
    public int sample = 1;

    /** How keys are chosen. */
    public enum Distribution {
        ZIPFIAN,
        HOTSPOT,
        UNIFORM,
        RISING
    }

    /** Throws {@link IllegalArgumentException} with a message that names the option. */
    public void check(WorkloadOptions data) {
        WorkloadOptions.requireBetween("--rate", rate, 0, 1_000_000_000);
        WorkloadOptions.requireBetween(
                "--duration, in milliseconds,", (double) duration.toMillis(), 1, Integer.MAX_VALUE);
        WorkloadOptions.requireBetween(
                "--window, in milliseconds,", (double) window.toMillis(), 100, Integer.MAX_VALUE);
        WorkloadOptions.requireBetween("--skew", skew, 0, 10);
        WorkloadOptions.requireBetween("--batch", batch, 1, 100_000);
        WorkloadOptions.requireBetween("--counters", counters, 1, 1_000_000);
        WorkloadOptions.requireBetween("--sample", sample, 1, Integer.MAX_VALUE);
        mix.values().forEach(weight -> WorkloadOptions.requireBetween("A weight in --mix", weight, 0, 10_000));
        if (mix.values().stream().allMatch(weight -> weight == 0)) {
            throw new IllegalArgumentException("--mix needs a weight above 0.");
        }
        if (data.keys < 2 && mix.getOrDefault(Kind.PAY, 0) + mix.getOrDefault(Kind.CHARGE, 0) > 0) {
            throw new IllegalArgumentException("pay and charge need --keys of at least 2.");
        }
        int risingKeyBytes = Keys.bytesNeededFor(KeyChooser.nowMicros());
        if (distribution == Distribution.RISING && data.keyBytes < risingKeyBytes) {
            throw new IllegalArgumentException("Rising keys need --key-bytes of at least " + risingKeyBytes + ".");
        }
    }
}
