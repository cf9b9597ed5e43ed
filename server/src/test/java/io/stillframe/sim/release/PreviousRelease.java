package io.stillframe.sim.release;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.stillframe.environment.Release;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.StillframeException;
import io.stillframe.rpc.Hello;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a release can read whose nodes may run beside this one's. Each {@code require} throws an {@link AssertionError} at anything else. */
public final class PreviousRelease {
    private static final String BASE = "/previous-release.txt";
    private static final int ON_PROBATION = 7;

    public static final PreviousRelease V0_7_1 =
            new PreviousRelease(Release.V0_7_1, new Hello.Support(2, 1), new Hello.Support(3, 2), 5, BASE);
    public static final PreviousRelease V0_8_0 = new PreviousRelease(
            Release.V0_8_0, new Hello.Support(2, 2), new Hello.Support(4, 3), 6, BASE, "/previous-release-0.8.0.txt");

    public final int release;
    public final Hello.Support protocol;
    public final Hello.Support format;

    private final int directoryFormat;
    private final Grammar grammar;

    private PreviousRelease(
            int release, Hello.Support protocol, Hello.Support format, int directoryFormat, String... descriptions) {
        this.release = release;
        this.protocol = protocol;
        this.format = format;
        this.directoryFormat = directoryFormat;
        grammar = new Grammar(Stream.of(descriptions).map(PreviousRelease::load).collect(Collectors.joining()));
    }

    /** The one that this seed's upgrade starts from. */
    public static PreviousRelease of(long seed) {
        return seed % 2 == 0 ? V0_7_1 : V0_8_0;
    }

    void requireKnownFrame(String node, boolean onLink, byte[] frame) {
        require(node + " was sent something", () -> grammar.require(onLink ? "link" : "asking", frame));
    }

    public void requireKnownFile(String name) {
        require("A collection got a file", () -> grammar.requireString("'file", name));
    }

    /** Whether it starts on a directory with this identity file. */
    public boolean opens(byte[] identity) {
        return formatOf(identity) <= directoryFormat;
    }

    /** Whether the directory has saved the upgrade's fence. A probation shuts it out only for a while. */
    public boolean isShutOutForGood(byte[] identity) {
        return !opens(identity) && formatOf(identity) != ON_PROBATION;
    }

    /** Whether it accepts the data format in this hello. */
    public boolean talksTo(Hello caller) {
        return caller.format().oldest() <= format.version();
    }

    @Override
    public String toString() {
        return String.valueOf(Release.versionOf(release));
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

    private static String load(String name) {
        try (InputStream in = requireNonNull(PreviousRelease.class.getResourceAsStream(name))) {
            return new String(in.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
