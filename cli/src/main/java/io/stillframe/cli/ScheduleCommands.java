package io.stillframe.cli;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.ScheduleInfo;
import io.stillframe.backup.api.ScheduleOptions;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "schedule",
        description = "Take backups on a schedule.",
        subcommands = {
            ScheduleCommands.Create.class,
            ScheduleCommands.Alter.class,
            ScheduleCommands.ListSchedules.class,
            ScheduleCommands.Pause.class,
            ScheduleCommands.Resume.class,
            ScheduleCommands.Drop.class
        })
final class ScheduleCommands extends Helpful {
    /** Adds the options that come from a table. The parser calls it once it has the subcommands. */
    @Spec
    void setSpec(CommandSpec spec) {
        Map<String, CommandLine> commands = spec.subcommands();
        ScheduleOption.addToCreate(requireNonNull(commands.get("create")).getCommandSpec());
        ScheduleOption.addToAlter(requireNonNull(commands.get("alter")).getCommandSpec());
    }

    @Command(
            name = "create",
            description = "Schedule backups. CRON is in UTC, with five fields, or six with the seconds first.")
    static final class Create extends ClusterAction {
        @Mixin
        CollectionOptions collection;

        @Option(names = "--take-over", description = CollectionOptions.TAKE_OVER_HELP)
        boolean takeOver;

        @Mixin
        ForceOption force;

        @Override
        void run() {
            ScheduleOptions options =
                    ScheduleOptions.DEFAULTS.with(ScheduleOption.changesIn(spec, collection.keyFile()));
            if (options.merge() && !options.savesChanges()) {
                throw badUsage(ScheduleOptions.NOTHING_TO_MERGE);
            }
            ScheduleCalls.AddSchedule add = new ScheduleCalls.AddSchedule(
                    Remote.newRequestId(), collection.uri(), takeOver, options, force.isGiven(this, takeOver));
            ScheduleInfo schedule = cluster().call(add.inOldestForm());
            answer(schedule, () -> ScheduleText.of(schedule));
        }
    }

    @Command(
            name = "alter",
            description = "Set or remove a schedule's options, and keep the others. It leaves no gap in the backups.")
    static final class Alter extends ClusterAction {
        @Parameters(paramLabel = "SCHEDULE", description = "The schedule's number.")
        long schedule;

        @Mixin
        KeyFileOption key;

        @Override
        void run() {
            ObjectNode changes = ScheduleOption.changesIn(spec, key.keyFile());
            if (changes.isEmpty()) {
                throw badUsage("name an option to change, such as --keep 45d or --no-continuous");
            }
            ScheduleInfo altered = cluster().call(new ScheduleCalls.AlterSchedule(schedule, changes));
            answer(altered, () -> ScheduleText.of(altered));
        }
    }

    @Command(name = "list", description = "List schedules, with their options, keys, last success and warnings.")
    static final class ListSchedules extends ClusterAction {
        @Override
        void run() {
            ScheduleCalls.ScheduleList list = cluster().call(new ScheduleCalls.ListSchedules());
            answer(list, () -> ScheduleText.of(list.schedules()));
        }
    }

    @Command(name = "pause", description = "Start no backups until the schedule is resumed. Running ones go on.")
    static final class Pause extends ClusterAction {
        @Parameters(paramLabel = "SCHEDULE", description = "The schedule's number.")
        long schedule;

        @Override
        void run() {
            ScheduleInfo paused = cluster().call(new ScheduleCalls.PauseSchedule(schedule));
            answer(paused, () -> ScheduleText.of(paused));
        }
    }

    @Command(name = "resume", description = "Go on with a paused schedule. A backup that is overdue starts at once.")
    static final class Resume extends ClusterAction {
        @Parameters(paramLabel = "SCHEDULE", description = "The schedule's number.")
        long schedule;

        @Option(names = "--take-over", description = CollectionOptions.TAKE_OVER_HELP)
        boolean takeOver;

        @Mixin
        ForceOption force;

        @Override
        void run() {
            ScheduleCalls.ResumeSchedule resume =
                    new ScheduleCalls.ResumeSchedule(schedule, takeOver, force.isGiven(this, takeOver));
            ScheduleInfo resumed = cluster().call(resume);
            answer(resumed, () -> ScheduleText.of(resumed));
        }
    }

    @Command(name = "drop", description = "End a schedule. Its backups stay, and running ones go on.")
    static final class Drop extends ClusterAction {
        @Parameters(paramLabel = "SCHEDULE", description = "The schedule's number.")
        long schedule;

        @Override
        void run() {
            cluster().call(new ScheduleCalls.DropSchedule(schedule));
            answer(Map.of("dropped", schedule), () -> "Dropped schedule " + schedule + ".");
        }
    }
}
