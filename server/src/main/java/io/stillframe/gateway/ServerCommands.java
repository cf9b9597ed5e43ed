package io.stillframe.gateway;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Limits;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The commands with which clients and tools ask what kind of server this is. */
final class ServerCommands {
    /** The version of Redis whose protocol is spoken. Clients choose their features by it. */
    static final String REDIS_VERSION = "7.2.4";

    /** Redis's settings that clients ask for, with the values that describe Stillframe. */
    private static final Map<String, String> SETTINGS = new TreeMap<>(Map.of(
            "appendonly", "yes",
            "appendfsync", "always",
            "databases", "1",
            "maxmemory", "0",
            "maxmemory-policy", "noeviction",
            "proto-max-bulk-len", Integer.toString(Limits.VALUE_BYTES_MAX),
            "save", "",
            "timeout", "0"));

    private ServerCommands() {}

    static Reply info(Arguments arguments, GatewayState gateway) {
        Set<String> wanted = new HashSet<>();
        while (arguments.hasMore()) {
            wanted.add(arguments.keyword());
        }
        boolean all = wanted.isEmpty()
                || Set.of("ALL", "DEFAULT", "EVERYTHING").stream().anyMatch(wanted::contains);
        List<String> sections = new ArrayList<>();
        for (Map.Entry<String, List<String>> section : infoSections(gateway)) {
            if (all || wanted.contains(section.getKey().toUpperCase(Locale.ROOT))) {
                sections.add("# " + section.getKey() + "\r\n" + String.join("\r\n", section.getValue()) + "\r\n");
            }
        }
        return new Reply.Verbatim(String.join("\r\n", sections));
    }

    static Reply config(Arguments arguments) {
        if (!arguments.keyword().equals("GET")) {
            throw unknownSubcommand(arguments, "CONFIG GET, or 'stillframe config' for the cluster's settings");
        }
        if (!arguments.hasMore()) {
            throw Refusal.arity("config|get");
        }
        Map<String, String> found = new TreeMap<>();
        while (arguments.hasMore()) {
            Glob pattern = new Glob(arguments.text().toLowerCase(Locale.ROOT).getBytes(StandardCharsets.UTF_8));
            SETTINGS.forEach((name, value) -> {
                if (pattern.matches(name.getBytes(StandardCharsets.UTF_8))) {
                    found.put(name, value);
                }
            });
        }
        List<Reply> items = new ArrayList<>();
        found.forEach((name, value) -> items.addAll(List.of(Reply.text(name), Reply.text(value))));
        return new Reply.Pairs(items);
    }

    static Reply command(Arguments arguments) {
        String subcommand = arguments.hasMore() ? arguments.keyword() : "INFO";
        return switch (subcommand) {
            case "INFO" -> arguments.hasMore() ? describeNamed(arguments) : describeAll();
            case "COUNT" -> {
                if (arguments.hasMore()) {
                    throw Refusal.arity("command|count");
                }
                yield new Reply.Int(Command.values().length);
            }
            case "LIST" -> {
                arguments.requireEnd();
                yield new Reply.Array(Arrays.stream(Command.values())
                        .map(command -> Reply.text(command.label()))
                        .toList());
            }
            // Refusing DOCS makes redis-cli use its built-in help, where an empty answer would leave it with none.
            default -> throw unknownSubcommand(arguments, "COMMAND, COMMAND INFO, COUNT or LIST");
        };
    }

    static Refusal unknownSubcommand(Arguments arguments, String known) {
        return new Refusal(ErrorCode.ERR, "unknown subcommand '" + arguments.previous() + "'. Try " + known + ".");
    }

    private static List<Map.Entry<String, List<String>>> infoSections(GatewayState gateway) {
        return List.of(
                Map.entry(
                        "Server",
                        List.of(
                                "redis_version:" + REDIS_VERSION,
                                "server_name:stillframe",
                                "redis_mode:standalone",
                                "process_id:" + ProcessHandle.current().pid())),
                Map.entry(
                        "Clients",
                        List.of(
                                "connected_clients:" + gateway.connections(),
                                "maxclients:" + gateway.limits().connectionsMax())),
                Map.entry("Persistence", List.of("loading:0")),
                Map.entry("Replication", List.of("role:master")),
                Map.entry("Cluster", List.of("cluster_enabled:0")));
    }

    private static Reply describeAll() {
        return new Reply.Array(
                Arrays.stream(Command.values()).map(ServerCommands::describe).toList());
    }

    private static Reply describeNamed(Arguments arguments) {
        if (arguments.remaining() > 100 * Command.values().length) {
            throw new Refusal(ErrorCode.TOOLARGE, "too many command names; COMMAND describes them all");
        }
        List<Reply> descriptions = new ArrayList<>();
        while (arguments.hasMore()) {
            Command command = Command.find(arguments.keyword());
            descriptions.add(command == null ? Reply.NIL : describe(command));
        }
        return new Reply.Array(descriptions);
    }

    /** The last four, which stay empty, are ACL categories, tips, key specifications and subcommands. */
    private static Reply describe(Command command) {
        String flag = switch (command.access) {
            case NONE -> "fast";
            case READ -> "readonly";
            case WRITE -> "write";
        };
        return Reply.array(
                Reply.text(command.label()),
                new Reply.Int(command.arity),
                Reply.array(new Reply.Status(flag)),
                new Reply.Int(command.keyPlaces.first),
                new Reply.Int(command.keyPlaces.last),
                new Reply.Int(command.keyPlaces.step),
                Reply.array(),
                Reply.array(),
                Reply.array(),
                Reply.array());
    }
}
