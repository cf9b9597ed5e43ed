package io.stillframe.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.protocol.Json;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;

/** Answers each line of standard input with a line of JSON. The process ends with its input, or at a failure. */
final class Conversation {
    private final PrintStream answers = System.out;

    interface Handler {
        Object answer(String line) throws Exception;
    }

    Conversation() {
        System.setOut(System.err); // Ignite prints there.
        Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
    }

    void say(Object answer) {
        answers.println(new String(Json.toBytes(answer), UTF_8));
    }

    void serve(Handler handler) throws Exception {
        BufferedReader lines = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
            say(handler.answer(line));
        }
        Runtime.getRuntime().halt(0);
    }
}
