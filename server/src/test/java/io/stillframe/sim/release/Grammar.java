package io.stillframe.sim.release;

import io.stillframe.protocol.ByteReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Tells whether bytes have a described form. Each line of the description is one of:
 *
 * <ul>
 *   <li>{@code name = items}
 *   <li>{@code name 1 2 = items}: what follows a first byte of 1 or 2. {@code other} stands for all the rest
 *   <li>{@code 'name = patterns}: a string that matches one of these regular expressions
 *   <li><code>{name 1 2 = item</code>: numbered fields up to the end, of which 1 and 2 hold that item, or else anything
 * </ul>
 *
 * An item is a name, {@code varint}, {@code id} (a varint above 0), {@code long} or {@code bytes}. {@code x*} is a list,
 * {@code x?} may be absent, and {@code <x} is bytes that begin with an x. {@code unchecked} ends the check.
 */
final class Grammar {
    private final Map<String, List<String>> rules = new HashMap<>();
    private final Map<String, Pattern> strings = new HashMap<>();

    Grammar(String description) {
        description
                .lines()
                .filter(line -> !line.isBlank() && !line.startsWith("#"))
                .forEach(line -> {
                    String[] sides = line.split("=", 2);
                    add(words(sides[0]), words(sides[1]));
                });
    }

    /** Throws a {@code StillframeException} that says what does not fit. Further bytes may follow. */
    void require(String name, byte[] bytes) {
        read(name, new ByteReader(bytes));
    }

    void requireString(String name, String text) {
        if (!strings.get(name).matcher(text).matches()) {
            throw ByteReader.malformed("there is no " + name.substring(1) + " " + text);
        }
    }

    private void add(List<String> head, List<String> items) {
        String name = head.getFirst();
        if (name.startsWith("'")) {
            strings.merge(
                    name, Pattern.compile(String.join("|", items)), (one, other) -> Pattern.compile(one + "|" + other));
        } else if (head.size() == 1) {
            rules.put(name, items);
        } else {
            head.stream().skip(1).forEach(tag -> rules.put(name + " " + tag, items));
        }
    }

    /** Returns whether the check goes on. */
    private boolean read(String item, ByteReader in) {
        if (item.endsWith("*") || item.endsWith("?")) {
            String repeated = item.substring(0, item.length() - 1);
            for (int left = in.readInt(); left > 0; left--) {
                if (!read(repeated, in)) {
                    return false;
                }
            }
        } else if (item.startsWith("<")) {
            require(item.substring(1), in.readBytes());
        } else if (item.startsWith("'")) {
            requireString(item, in.readString());
        } else if (item.startsWith("{")) {
            while (in.hasMore()) {
                readField(item, in);
            }
        } else {
            return readNamed(item, in);
        }
        return true;
    }

    /** A field starts with its number, a bit that lets a reader skip it, and two bits for its type. */
    private void readField(String record, ByteReader in) {
        int header = in.readInt();
        List<String> content = rules.get(record + " " + (header >>> 3));
        if (content == null && (header & 4) == 0) {
            throw ByteReader.malformed("there is no field " + (header >>> 3) + " in " + record.substring(1));
        }
        if (content == null || content.isEmpty()) {
            read(List.of("varint", "long", "bytes").get(header & 3), in);
        } else {
            read(content.getFirst().startsWith("{") ? "<" + content.getFirst() : content.getFirst(), in);
        }
    }

    private boolean readNamed(String name, ByteReader in) {
        switch (name) {
            case "varint" -> in.readVarint();
            case "long" -> in.readLong();
            case "bytes" -> in.skip(in.readInt());
            case "id" -> {
                if (in.readVarint() == 0) {
                    throw ByteReader.malformed("there is no id 0");
                }
            }
            case "unchecked" -> {
                return false;
            }
            default -> {
                String rule = rules.containsKey(name) ? name : name + " " + in.readByte();
                List<String> items = rules.getOrDefault(rule, rules.get(name + " other"));
                if (items == null) {
                    throw ByteReader.malformed("there is no " + rule);
                }
                return items.stream().allMatch(item -> read(item, in));
            }
        }
        return true;
    }

    private static List<String> words(String text) {
        return text.isBlank() ? List.of() : List.of(text.strip().split(" +", -1));
    }
}
