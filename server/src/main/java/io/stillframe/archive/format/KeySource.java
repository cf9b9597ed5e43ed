package io.stillframe.archive.format;

import io.stillframe.archive.destination.ArchiveException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds keys for one process. Jobs, schedules and collections name a key by its <i>place</i>: the path of a file, or
 * {@code key-command:ID} for the key with that id from each process's own {@link KeyCommand}.
 *
 * <p>What the command gave stays in memory, so that rounds do not ask a key service every few seconds, and go on while
 * it is down. Any thread that may block can ask.
 */
public final class KeySource {
    public static final KeySource FILES = new KeySource(null);

    private static final String OF_COMMAND = "key-command:";
    private static final Pattern PLACE_OF_COMMAND = Pattern.compile(OF_COMMAND + "([0-9a-f]{16})");
    private static final int REMEMBERED_MAX = 256;
    private static final Duration RETRY_AFTER = Duration.ofSeconds(2);

    private final @Nullable KeyCommand command;
    private final SequencedMap<String, Fetch> byId = new LinkedHashMap<>();

    public KeySource(@Nullable KeyCommand command) {
        this.command = command;
    }

    /** The place of the key with this id, in a process that has a command. */
    public static String placeOfCommand(String keyId) {
        return OF_COMMAND + keyId;
    }

    public static boolean isOfCommand(String place) {
        return PLACE_OF_COMMAND.matcher(place).matches();
    }

    /** The id of the key that such a place names. Null for a file. */
    public static @Nullable String idIn(String place) {
        return isOfCommand(place) ? place.substring(OF_COMMAND.length()) : null;
    }

    /** For a child of this process. */
    public @Nullable KeyCommand command() {
        return command;
    }

    public EncryptionKey read(String place) {
        Matcher ofCommand = PLACE_OF_COMMAND.matcher(place);
        if (!ofCommand.matches()) {
            return EncryptionKey.read(Path.of(place));
        }
        if (command == null) {
            throw ArchiveException.refused("key " + ofCommand.group(1)
                    + " is to come from a command. Start every node with a --key-command that prints it");
        }
        return fetchOf(ofCommand.group(1)).key(command);
    }

    private synchronized Fetch fetchOf(String id) {
        Fetch fetch = byId.computeIfAbsent(id, Fetch::new);
        byId.putLast(id, fetch);
        if (byId.size() > REMEMBERED_MAX) {
            byId.pollFirstEntry();
        }
        return fetch;
    }

    /** One run at a time for each key, so that a command that hangs holds up no other key. */
    private static final class Fetch {
        private final String id;
        private @Nullable EncryptionKey key;
        private @Nullable String failure;
        private long failedAtNanos;

        Fetch(String id) {
            this.id = id;
        }

        synchronized EncryptionKey key(KeyCommand command) {
            if (key != null) {
                return key;
            }
            if (failure != null && System.nanoTime() - failedAtNanos < RETRY_AFTER.toNanos()) {
                throw ArchiveException.refused(failure);
            }
            try {
                key = command.run(id);
                return key;
            } catch (ArchiveException e) {
                failure = e.getMessage();
                failedAtNanos = System.nanoTime();
                throw e;
            }
        }
    }
}
