package io.stillframe.cli;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destinations;
import io.stillframe.backup.api.ScheduleOptions;
import io.stillframe.meta.Units;
import io.stillframe.protocol.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.TypeConversionException;

/**
 * An option that {@code schedule create} and {@code schedule alter} both take. The latter also gets it with {@code no-} in
 * front, which brings its default back.
 *
 * @param label that of its value, or null for a switch
 * @param field where in {@link ScheduleOptions} the value goes, as a JSON pointer
 * @param removed the field that removing it resets
 */
record ScheduleOption(
        String name, @Nullable String label, ITypeConverter<?> parser, String field, String removed, String help) {
    private static final ScheduleOption FULL =
            value("full", "CRON", text -> text, "/full", "When to take full backups.");

    private static final List<ScheduleOption> ALL = List.of(
            FULL,
            value("incremental", "CRON", text -> text, "/incremental", "When to take incremental backups."),
            // A disaster then costs seconds of writes. It is off because each change is exported three times, in many
            // small
            // requests to the collection. Turn it on for a standby, or when losing the writes since the last
            // incremental is too
            // much. See journal/continuous-backup.md.
            flag(
                    "continuous",
                    "/continuous",
                    "Save every change within seconds. Incrementals, hourly by default, then replace the small files."),
            // Spares the nodes from reading all keys twice for each full. It is off because nothing is pruned until a
            // merge has
            // been proved, which in a large cluster takes weeks. Turn it on where fulls disturb requests. See
            // journal/merged-fulls.md.
            flag(
                    "merge",
                    "/merge",
                    "After the first, make each full out of the collection's own backups. See 'backup worker'."),
            // Gives each full a proof that outlasts the cluster's history. It is off because it reads every key a
            // second time.
            // Turn it on for a schedule without incrementals to compare with. See journal/lasting-proof.md.
            flag(
                    "fingerprint",
                    "/fingerprint",
                    "After each full, hash the whole cluster, and record that for 'backup verify' to compare with."),
            value(
                    "keep",
                    "AGE",
                    Arguments.checked(ScheduleOption::keepNanos),
                    "/keep_nanos",
                    "Delete backups that no restore to the last AGE needs, such as 7d. Default: all, which deletes none."),
            value(
                    "drill",
                    "CRON",
                    text -> text,
                    "/policy/drill",
                    "When to restore a sample and compare it with the cluster. See 'backup drill'."),
            value(
                    "drill-sample",
                    "SIZE",
                    new Arguments.Size(),
                    "/policy/drill_sample_bytes",
                    "How much a drill restores. Default: 16GiB. Without a 'backup worker', at most 256MiB."),
            tier("daily", "days"),
            tier("weekly", "weeks"),
            tier("monthly", "months"),
            tier("yearly", "years"),
            new ScheduleOption(
                    "copy-to",
                    "DEST",
                    ScheduleOption::collection,
                    "/policy/copy/uri",
                    "/policy/copy",
                    "Keep a second collection there, as 'backup copy' does."),
            value(
                    "copy-keep",
                    "AGE",
                    Arguments.checked(ScheduleOption::keepNanos),
                    "/policy/copy/retention/keep_nanos",
                    "As --keep, for the copy. Default: all, which deletes none."),
            tierOfCopy("daily"),
            tierOfCopy("weekly"),
            tierOfCopy("monthly"),
            tierOfCopy("yearly"),
            value(
                    "copy-rate",
                    "SIZE",
                    new CopyCommand.Rate(),
                    "/policy/copy/bytes_per_second_max",
                    "The most bytes a second that a node copies, such as 20MiB."),
            new ScheduleOption(
                    "rate",
                    "SIZE",
                    new PaceOptions.AtMost(),
                    "/pace",
                    "/pace/bytes_per_second_max",
                    PaceOptions.RATE_HELP),
            new ScheduleOption(
                    "deadline",
                    "AGE",
                    new PaceOptions.Within(),
                    "/pace",
                    "/pace/deadline_nanos",
                    PaceOptions.DEADLINE_HELP));

    static void addToCreate(CommandSpec command) {
        ALL.forEach(option ->
                command.addOption(option.setter().required(option.equals(FULL)).build()));
    }

    static void addToAlter(CommandSpec command) {
        for (ScheduleOption option : ALL) {
            command.addOption(option.setter().build());
            if (!option.equals(FULL)) {
                command.addOption(OptionSpec.builder(option.removal())
                        .type(boolean.class)
                        .arity("0")
                        .description("Remove --" + option.name + ".")
                        .build());
            }
        }
    }

    /** The fields of {@link ScheduleOptions} that the command line sets. */
    static ObjectNode changesIn(CommandSpec command, @Nullable String keyFile) {
        ParseResult given = command.commandLine().getParseResult();
        ObjectNode changes = Json.MAPPER.createObjectNode();
        JsonNode defaults = Json.MAPPER.valueToTree(ScheduleOptions.DEFAULTS);
        Map<String, String> setBy = new HashMap<>();
        for (ScheduleOption option : ALL) {
            OptionSpec set = given.matchedOption("--" + option.name);
            boolean removes = given.hasMatchedOption(option.removal());
            if (set != null) {
                String rival = removes ? option.removal() : setBy.put(option.field, set.longestName());
                if (rival != null) {
                    throw new ParameterException(
                            command.commandLine(), rival + " and " + set.longestName() + " are mutually exclusive");
                }
                put(changes, option.field, Json.MAPPER.valueToTree(set.<Object>getValue()));
            } else if (removes) {
                put(changes, option.removed, defaults.at(option.removed));
            }
        }
        return keyFile == null ? changes : changes.put("key_file", keyFile);
    }

    private static ScheduleOption value(
            String name, String label, ITypeConverter<?> parser, String field, String help) {
        return new ScheduleOption(name, label, parser, field, field, help);
    }

    private static ScheduleOption flag(String name, String field, String help) {
        return new ScheduleOption(name, null, Boolean::valueOf, field, field, help);
    }

    private static ScheduleOption tier(String tier, String periods) {
        return value(
                "keep-" + tier,
                "N",
                Arguments.checked(ScheduleOption::count),
                "/policy/tiers/" + tier,
                "Beyond --keep, keep the newest full of each of the last N " + periods + " that have one, in UTC.");
    }

    private static ScheduleOption tierOfCopy(String tier) {
        return value(
                "copy-keep-" + tier,
                "N",
                Arguments.checked(ScheduleOption::count),
                "/policy/copy/retention/tiers/" + tier,
                "As --keep-" + tier + ", for the copy.");
    }

    private static String collection(String typed) {
        try {
            return Destinations.normalize(typed);
        } catch (ArchiveException refusal) {
            throw new TypeConversionException(refusal.getMessage());
        }
    }

    static long keepNanos(String age) {
        return age.equalsIgnoreCase("all") || age.equals("0")
                ? 0
                : Units.parseDuration(age).toNanos();
    }

    private static int count(String text) {
        if (!text.matches("\\d{1,9}")) {
            throw new TypeConversionException("expected a whole number, but got '" + text + "'");
        }
        return Integer.parseInt(text);
    }

    private static void put(ObjectNode changes, String field, JsonNode value) {
        JsonPointer pointer = JsonPointer.compile(field);
        changes.withObject(pointer.head()).set(pointer.last().getMatchingProperty(), value);
    }

    private OptionSpec.Builder setter() {
        OptionSpec.Builder option = OptionSpec.builder("--" + name).description(help);
        return label == null
                ? option.type(boolean.class)
                : option.type(Object.class).arity("1").paramLabel(label).converters(parser);
    }

    private String removal() {
        return "--no-" + name;
    }
}
