package io.stillframe.sim.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StepResult;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What a write must do if it runs at a timestamp. Written from the interface, and sharing no code with the server. */
record Effect(boolean applied, boolean fails, List<StepResult> results, List<Version> versions) {
    private static final Effect FAILURE = new Effect(false, true, List.of(), List.of());

    static Effect of(Write write, long timestamp, Ledger ledger) {
        for (Condition condition : write.conditions()) {
            if (!holds(condition, found(condition.key(), timestamp, ledger))) {
                return new Effect(false, false, List.of(), List.of());
            }
        }
        if (write.scans().stream().anyMatch(scan -> ledger.newestIn(scan.span(), timestamp - 1) > scan.timestamp())) {
            return new Effect(false, false, List.of(), List.of());
        }
        Map<Key, Version> changed = new TreeMap<>();
        List<StepResult> results = new ArrayList<>();
        for (Step step : write.steps()) {
            Key key = step.key();
            Version present = changed.getOrDefault(key, found(key, timestamp, ledger));
            byte[] before = present.value();
            switch (step) {
                case Step.Read _ -> results.add(new StepResult(StepResult.Status.DONE, before));
                case Step.Increment increment -> {
                    String text = before == null ? "0" : new String(before, UTF_8);
                    BigInteger sum = text.matches("-?[0-9]+")
                            ? new BigInteger(text).add(BigInteger.valueOf(increment.delta()))
                            : null;
                    if (sum == null || sum.bitLength() >= Long.SIZE) {
                        return FAILURE;
                    }
                    byte[] value = sum.toString().getBytes(UTF_8);
                    changed.put(key, new Version(key, timestamp, value, present.expires()));
                    results.add(new StepResult(StepResult.Status.DONE, value));
                }
                case Step.Inspect _ -> throw new UnsupportedOperationException("no user inspects in a write");
                case Step.Append append -> {
                    byte[] value = ((before == null ? "" : new String(before, UTF_8))
                                    + new String(append.suffix(), UTF_8))
                            .getBytes(UTF_8);
                    changed.put(key, new Version(key, timestamp, value, present.expires()));
                    results.add(new StepResult(
                            StepResult.Status.DONE,
                            Integer.toString(value.length).getBytes(UTF_8)));
                }
                case Step.Expire expire -> {
                    boolean runs = before != null
                            && runs(expire.only(), present.expires(), deadline(expire.lifetime(), present, timestamp));
                    if (runs) {
                        changed.put(key, version(present, timestamp, before, expire.lifetime()));
                    }
                    results.add(new StepResult(runs ? StepResult.Status.DONE : StepResult.Status.SKIPPED, null));
                }
                case Step.Set set -> {
                    boolean runs = runs(set, before);
                    if (runs) {
                        changed.put(key, version(present, timestamp, set.value(), set.lifetime()));
                    }
                    StepResult.Status status = runs ? StepResult.Status.DONE : StepResult.Status.SKIPPED;
                    results.add(new StepResult(status, set.returnPrevious() ? before : null));
                }
            }
        }
        return new Effect(true, false, results, List.copyOf(changed.values()));
    }

    boolean hasResults(List<StepResult> others) {
        for (int i = 0; i < results.size() && results.size() == others.size(); i++) {
            StepResult mine = results.get(i);
            if (mine.status() != others.get(i).status()
                    || !Arrays.equals(mine.value(), others.get(i).value())) {
                return false;
            }
        }
        return results.size() == others.size();
    }

    private static Version found(Key key, long timestamp, Ledger ledger) {
        Version before = ledger.at(key, timestamp - 1);
        return before.expires() == timestamp ? new Version(key, timestamp, null) : before;
    }

    private static Version version(Version present, long timestamp, byte[] value, Lifetime lifetime) {
        long expires = deadline(lifetime, present, timestamp);
        return expires != Version.NEVER && expires <= timestamp
                ? new Version(present.key(), timestamp, null)
                : new Version(present.key(), timestamp, value, expires);
    }

    private static long deadline(Lifetime lifetime, Version present, long timestamp) {
        return switch (lifetime.kind()) {
            case UNLIMITED -> Version.NEVER;
            case KEPT -> present.expires();
            case MILLIS -> timestamp + lifetime.amount() * 1_000_000;
            case UNTIL -> lifetime.amount();
        };
    }

    private static boolean runs(Step.Expire.Only only, long present, long wanted) {
        boolean limited = present != Version.NEVER;
        return switch (only) {
            case ALWAYS -> true;
            case IF_UNLIMITED -> !limited;
            case IF_LIMITED -> limited;
            case IF_LATER -> limited && wanted > present;
            case IF_SOONER -> !limited || wanted < present;
            case IF_LIMITED_AND_SOONER -> limited && wanted < present;
        };
    }

    private static boolean holds(Condition condition, Version current) {
        return switch (condition) {
            case Condition.HasVersion has -> has.timestamp() == (current.isLive() ? current.timestamp() : 0);
            case Condition.AtLeast bound -> {
                String text = current.isLive() ? new String(current.value(), UTF_8) : "0";
                yield text.matches("-?[0-9]+")
                        && new BigInteger(text).compareTo(BigInteger.valueOf(bound.least())) >= 0;
            }
            case Condition.UnchangedSince since -> current.timestamp() <= since.timestamp();
        };
    }

    private static boolean runs(Step.Set set, byte[] before) {
        return switch (set.when()) {
            case ALWAYS -> true;
            case IF_ABSENT -> before == null;
            case IF_PRESENT -> before != null;
            case IF_EQUAL -> before != null && Arrays.equals(before, set.expected());
        };
    }
}
