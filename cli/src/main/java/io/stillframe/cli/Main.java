package io.stillframe.cli;

import io.stillframe.meta.Units;
import io.stillframe.net.SystemNames;
import io.stillframe.protocol.Key;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point. */
@Command(
        name = "stillframe",
        mixinStandardHelpOptions = true,
        versionProvider = Main.ProductVersion.class,
        description = "A sharded, replicated key-value store that backs itself up under full traffic.",
        footer = {"", "Try 'stillframe demo', or 'stillframe COMMAND --help'."})
public final class Main {
    private Main() {}

    public static void main(String[] args) {
        // Programs read what is written here, so its digits and letters must be the same on every machine.
        Locale.setDefault(Locale.ROOT);
        SystemNames.turnOffJvmCache();
        WarmUp.begin(args);
        System.exit(parserFor(args).execute(args));
    }

    /** Only the command that the arguments name is loaded, since building all of them slows every start. */
    static CommandLine parserFor(String... args) {
        CommandLine parser = new CommandLine(new Main());
        Map<String, Supplier<Object>> commands = commands();
        if (args.length > 0 && commands.containsKey(args[0])) {
            commands.keySet().removeIf(name -> !name.equals(args[0]));
        }
        commands.forEach((name, command) -> parser.addSubcommand(name, command.get()));
        return parser.registerConverter(Key.class, text -> Key.of(Arguments.bytes(text)))
                .registerConverter(Path.class, Arguments::path)
                .registerConverter(Duration.class, Arguments.checked(Units::parseDuration))
                .registerConverter(Moment.class, Arguments.checked(Moment::parse))
                .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
                .setExpandAtFiles(false) // A key may start with '@'.
                .setPosixClusteredShortOptionsAllowed(false) // Or a value such as "-hello" would ask for help.
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setParameterExceptionHandler((error, arguments) -> explainUsage(error));
    }

    private static Map<String, Supplier<Object>> commands() {
        Map<String, Supplier<Object>> commands = new LinkedHashMap<>();
        commands.put("demo", () -> new DemoCommand());
        commands.put("local", () -> new LocalCommands());
        commands.put("node", () -> new NodeCommands());
        commands.put("init", () -> new InitCommand());
        commands.put("declare-successor", () -> new DeclareSuccessorCommand());
        commands.put("switchover", () -> new SwitchoverCommand());
        commands.put("reopen", () -> new ReopenCommand());
        commands.put("status", () -> new StatusCommand());
        commands.put("why-slow", () -> new SlowCommands.WhySlow());
        commands.put("top", () -> new SlowCommands.Top());
        commands.put("get", () -> new DataCommands.Get());
        commands.put("put", () -> new DataCommands.Put());
        commands.put("del", () -> new DataCommands.Delete());
        commands.put("scan", () -> new ScanCommand());
        commands.put("history", () -> new HistoryCommand());
        commands.put("changes", () -> new ChangesCommand());
        commands.put("range", () -> new RangeCommands());
        commands.put("config", () -> new ConfigCommands());
        commands.put("clock", () -> new ClockCommands());
        commands.put("upgrade", () -> new UpgradeCommands());
        commands.put("backup", () -> new BackupCommands());
        commands.put("restore", () -> new RestoreCommand());
        commands.put("import", () -> new ImportCommand());
        commands.put("job", () -> new JobCommands());
        commands.put("schedule", () -> new ScheduleCommands());
        commands.put("fingerprint", () -> new FingerprintCommand());
        commands.put("workload", () -> new WorkloadCommands());
        commands.put("cert", () -> new CertCommands());
        commands.put("user", () -> new UserCommands());
        commands.put("completion", () -> new CompletionCommand());
        return commands;
    }

    private static int explainUsage(ParameterException error) {
        CommandLine command = error.getCommandLine();
        PrintWriter err = command.getErr();
        err.println("stillframe: " + error.getMessage());
        UnmatchedArgumentException.printSuggestions(error, err);
        if (command.getSubcommands().isEmpty()) {
            err.println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
        } else {
            command.usage(err);
        }
        return CommandLine.ExitCode.USAGE;
    }

    /** From the jar's manifest. */
    static String version() {
        return Main.class.getPackage().getImplementationVersion();
    }

    static final class ProductVersion implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"stillframe " + version()};
        }
    }
}
