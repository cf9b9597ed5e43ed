package io.stillframe.cli;

import io.stillframe.machine.NettyEnvironment;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Json;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/** Starts Netty, Jackson and TLS while the arguments are parsed. Each takes about as long as the parsing. */
final class WarmUp {
    private static final List<Thread> THREADS = new ArrayList<>();

    private WarmUp() {}

    private interface SecurityStep {
        void run() throws GeneralSecurityException;
    }

    static void begin(String... args) {
        THREADS.add(start(() -> NettyEnvironment.forClient(null).close()));
        THREADS.add(start(() -> Json.fromBytes(Json.toBytes(new Admin.Describe()), Admin.Description.class)));
        if (System.getenv("STILLFRAME_CERTS") != null || Stream.of(args).anyMatch(arg -> arg.startsWith("--certs"))) {
            start(() -> attempt(SSLContext::getDefault));
            start(() -> attempt(WarmUp::fillCurveTables));
        }
    }

    /** Call it before using Netty or Jackson, since two threads that initialise their classes can deadlock. */
    static void await() throws InterruptedException {
        for (Thread thread : THREADS) {
            thread.join();
        }
    }

    private static void fillCurveTables() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        generator.generateKeyPair();
    }

    private static void attempt(SecurityStep step) {
        try {
            step.run();
        } catch (GeneralSecurityException e) {
            // If it matters, the command meets it again and reports it.
        }
    }

    private static Thread start(Runnable work) {
        return Thread.ofPlatform().daemon().start(work);
    }
}
