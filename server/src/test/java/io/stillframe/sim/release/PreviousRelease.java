package io.stillframe.sim.release;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.StillframeException;
import io.stillframe.rpc.Hello;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** What the previous release can read. Each {@code require} throws an {@link AssertionError} at anything else. */
public final class PreviousRelease {
    static final Hello.Support FORMAT = new Hello.Support(3, 2);

    private static final Grammar GRAMMAR = load();

    private PreviousRelease() {}

    static void requireKnownFrame(String node, boolean onLink, byte[] frame) {
        require(node + " was sent something", () -> GRAMMAR.require(onLink ? "link" : "asking", frame));
    }

    public static void requireKnownFile(String name) {
        require("A collection got a file", () -> GRAMMAR.requireString("'file", name));
    }

    /** Whether it starts on a directory with this identity file. */
    public static boolean opens(byte[] identity) {
        return formatOf(identity) <= 5;
    }

    /** Whether the directory has saved the upgrade's fence. A probation shuts it out only for a while. */
    public static boolean isShutOutForGood(byte[] identity) {
        return !opens(identity) && formatOf(identity) != 7;
    }

    /** Whether it accepts the data format in this hello. */
    public static boolean talksTo(Hello caller) {
        return caller.format().oldest() <= FORMAT.version();
    }

    private static int formatOf(byte[] identity) {
        return Json.fromBytes(identity, JsonNode.class).required("format").asInt();
    }

    private static void require(String what, Runnable check) {
        try {
            check.run();
        } catch (StillframeException unknown) {
            throw new AssertionError(what + " that the previous release cannot read, while a node runs that release: "
                    + unknown.getMessage());
        }
    }

    private static Grammar load() {
        try (InputStream in = requireNonNull(PreviousRelease.class.getResourceAsStream("/previous-release.txt"))) {
            return new Grammar(new String(in.readAllBytes(), UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
