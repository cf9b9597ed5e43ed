package io.stillframe.cli;

import io.stillframe.net.Addresses;
import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/** Free ports on loopback. */
final class LocalPorts {
    static final String HOST = "127.0.0.1";

    /** Below the ports that the kernel gives to outgoing connections, which could take one while a node is down. */
    private static final int SEARCH_FROM = 20_000;

    private static final int SEARCH_TO = 32_000;
    private static final int ATTEMPTS_MAX = 100;

    private LocalPorts() {}

    static boolean isFree(int port) throws IOException {
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(Addresses.resolve(HOST + ":" + port));
            return true;
        } catch (BindException inUse) {
            return false;
        }
    }

    /** The first of enough free ports for a local cluster of that size. */
    static int freeBasePort(int nodes) throws IOException {
        for (int attempt = 0; attempt < ATTEMPTS_MAX; attempt++) {
            int base = ThreadLocalRandom.current().nextInt(SEARCH_FROM, SEARCH_TO);
            if (areFree(base, nodes * LocalPlan.PORTS_PER_NODE)) {
                return base;
            }
        }
        throw new Failure("found no free ports between " + SEARCH_FROM + " and " + SEARCH_TO + ".");
    }

    private static boolean areFree(int first, int count) throws IOException {
        for (int port = first; port < first + count; port++) {
            if (!isFree(port)) {
                return false;
            }
        }
        return true;
    }
}
