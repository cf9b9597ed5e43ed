package io.stillframe.meta;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One cluster setting: its name, default and valid values.
 *
 * @param <T> the parsed value
 */
public final class Setting<T> {
    private static final SortedMap<String, Setting<?>> BY_NAME = new TreeMap<>();

    public static final Setting<Integer> EXPORT_SLOTS =
            define("export.slots", "4", count(1, 64), "Exports at once on a node, over all jobs");
    public static final Setting<Long> EXPORT_RATE =
            define("export.rate", "200MiB", rate("1KiB"), "Most bytes a second that a node reads for exports");
    public static final Setting<Long> EXPORT_PAGE_SIZE =
            define("export.page-size", "4MiB", size("1KiB", "16MiB"), "Bytes in a page");

    /**
     * {@code fixed} exports at {@code export.rate} whatever requests suffer, which saved about three times as fast beside
     * traffic. It is off because write p99 then passed 50 ms in seven trials of nine. Use it when a backup's end matters
     * more than latency and {@code --deadline} will not do. See journal/export-throttle.md.
     */
    public static final Setting<Boolean> EXPORT_ADAPTIVE = define(
            "export.throttle",
            "adaptive",
            either("adaptive", "fixed"),
            "Whether exports slow down below export.rate while requests are slow: adaptive or fixed");

    /**
     * {@code leaders} spares an export the wait for a follower to catch up. It is off because followers take work off a
     * node that leads a hot range, and on three even nodes no difference could be measured. Use it when followers lag, or
     * are far from the destination. See journal/export-throttle.md.
     */
    public static final Setting<Boolean> EXPORT_FROM_FOLLOWERS = define(
            "export.from", "followers", either("followers", "leaders"), "Who is asked to export: followers or leaders");

    public static final Setting<Long> RESTORE_RATE =
            define("restore.rate", "unlimited", rate("1KiB"), "Most bytes a second that a node loads for restores");

    /**
     * {@code fixed} restores at {@code restore.rate} even beside traffic, about three times as fast. It is off because the
     * write p99 of other keys then reached 159 ms, against 26. Use it when the restored keys are needed more urgently than
     * the others. See journal/restore-speed.md.
     */
    public static final Setting<Boolean> RESTORE_ADAPTIVE = define(
            "restore.throttle",
            "adaptive",
            either("adaptive", "fixed"),
            "Whether restores slow down below restore.rate while requests are slow: adaptive or fixed");

    public static final Setting<Duration> HISTORY_RETENTION =
            define("history.retention", "4h", duration("2s"), "How long overwritten versions stay readable");
    public static final Setting<Duration> HISTORY_MAX_HOLD =
            define("history.max-hold", "48h", duration("1s"), "A job that holds history back for longer fails");

    public static final Setting<Duration> MAX_JUMP = define(
            "clock.max-jump",
            "1s",
            duration("1s"),
            "Most that cluster time jumps, unasked, to wall clocks that its own ticks contradict");

    public static final Setting<Long> RANGE_MAX_SIZE = define(
            "range.max-size",
            "512MiB",
            size("64KiB", "64GiB"),
            "A larger range splits. Unless it is set, it follows range.auto-size");
    public static final Setting<Long> RANGE_AUTO_SIZE = define(
            "range.auto-size",
            "512MiB",
            size("512MiB", "64GiB"),
            "What range.max-size is unless it is set. The cluster raises this as its data grows");
    public static final Setting<Integer> RANGE_MAX_LOAD = define(
            "range.max-load",
            "2000",
            count(10, 1_000_000_000),
            "A range with more requests a second splits, if that can spread the load");
    public static final Setting<Duration> RANGE_MERGE_AFTER = define(
            "range.merge-after", "5m", duration("1s"), "How long neighbours stay small and cold before they merge");
    public static final Setting<Integer> REPLICATION_FACTOR =
            define("replication.factor", "3", Setting::parseFactor, "Replicas of each range: 3 or 5");
    public static final Setting<Long> TRANSFER_RATE = define(
            "replication.transfer-rate",
            "512MiB",
            rate("64KiB"),
            "Most bytes a second that a node sends to build other nodes' replicas");
    public static final Setting<Duration> DEAD_AFTER = define(
            "replication.dead-after",
            "2m",
            duration("5s"),
            "How long a node is silent before its replicas are rebuilt");
    public static final Setting<Long> CHECK_RATE = define(
            "replication.check-rate",
            "256KiB",
            size("16KiB", "256MiB"),
            "Bytes a second of the ranges that it leads that a node compares with the other replicas");

    /**
     * {@code off} keeps ranges and leases where they are, so that no copy or handover disturbs requests. It is not the
     * default because a hot node then stays hot, and a new one gets no share. Use it for a benchmark, or while placing
     * ranges by hand. See journal/placement.md.
     */
    public static final Setting<Boolean> BALANCE = define(
            "placement.balance",
            "on",
            either("on", "off"),
            "Whether ranges split, merge and move to even out load; repairs and splits by size always go on");

    public static final Setting<Set<String>> LEAD_ZONES = define(
            "placement.lead-zones",
            "",
            Setting::parseZones,
            "The zones that hold leases while they can, such as a,b. If empty, any zone that is not far from the others");

    private final String name;
    private final String defaultText;
    private final Function<String, T> parser;
    private final String meaning;

    private Setting(String name, String defaultText, Function<String, T> parser, String meaning) {
        this.name = name;
        this.defaultText = defaultText;
        this.parser = parser;
        this.meaning = meaning;
    }

    public String name() {
        return name;
    }

    public static Collection<Setting<?>> all() {
        return Collections.unmodifiableCollection(BY_NAME.values());
    }

    public static Setting<?> named(String name) {
        Setting<?> setting = BY_NAME.get(name);
        if (setting == null) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "there is no setting '" + name + "'; the settings are " + String.join(", ", BY_NAME.keySet()));
        }
        return setting;
    }

    String defaultText() {
        return defaultText;
    }

    public Admin.SettingInfo describe(String value) {
        return new Admin.SettingInfo(name, value, defaultText, meaning);
    }

    T parse(String text) {
        try {
            return parser.apply(text);
        } catch (StillframeException bad) {
            throw new StillframeException(ErrorCode.ERR, name + ": " + bad.getMessage());
        }
    }

    private static <T> Setting<T> define(String name, String defaultText, Function<String, T> parser, String meaning) {
        Setting<T> setting = new Setting<>(name, defaultText, parser, meaning);
        BY_NAME.put(name, setting);
        return setting;
    }

    private static Function<String, Integer> count(int least, int most) {
        return between(Units::parseCount, Integer.toString(least), Integer.toString(most))
                .andThen(Math::toIntExact);
    }

    private static Function<String, Long> size(String least, String most) {
        return between(Units::parseBytes, least, most);
    }

    private static Function<String, Long> rate(String least) {
        return between(Units::parseRate, least, "unlimited");
    }

    private static Function<String, Duration> duration(String least) {
        return between(Units::parseDuration, least, "3650d");
    }

    private static <T extends Comparable<T>> Function<String, T> between(
            Function<String, T> parser, String least, String most) {
        return text -> {
            T value = parser.apply(text);
            if (value.compareTo(parser.apply(least)) < 0 || value.compareTo(parser.apply(most)) > 0) {
                throw Units.expected("a value from " + least + " to " + most, text);
            }
            return value;
        };
    }

    private static Set<String> parseZones(String text) {
        return Stream.of(text.split(",", -1))
                .map(String::strip)
                .filter(zone -> !zone.isEmpty())
                .collect(Collectors.toCollection(() -> new TreeSet<>(String.CASE_INSENSITIVE_ORDER)));
    }

    private static Integer parseFactor(String text) {
        return switch (text) {
            case "3", "5" -> Integer.valueOf(text);
            default -> throw Units.expected("3 or 5", text);
        };
    }

    private static Function<String, Boolean> either(String yes, String no) {
        return text -> {
            if (!text.equals(yes) && !text.equals(no)) {
                throw Units.expected(yes + " or " + no, text);
            }
            return text.equals(yes);
        };
    }
}
