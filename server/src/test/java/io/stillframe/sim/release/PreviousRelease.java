package io.stillframe.sim.release;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.StillframeException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** What the previous release can read. Each {@code require} throws an {@link AssertionError} at anything else. */
public final class PreviousRelease {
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
        return Json.fromBytes(identity, JsonNode.class).required("format").asInt() <= 5;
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
