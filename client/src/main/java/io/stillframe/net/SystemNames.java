package io.stillframe.net;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.time.Duration;
import java.util.List;

/**
 * The machine's own resolver, past the JVM's cache, which would send a client to a node's old address for 30 seconds.
 *
 * <p>Stillframe's own processes turn that cache off. An application's is not ours to change. But the cache tells capitals
 * from small letters and DNS does not (RFC 4343), so a name is asked for again in a spelling that the cache has forgotten.
 * See {@code journal/names.md}.
 */
public final class SystemNames {
    private static final String CACHE_SECONDS = "networkaddress.cache.ttl";
    private static final String FAILURE_CACHE_SECONDS = "networkaddress.cache.negative.ttl";

    /** No spelling returns sooner, which is just over the JVM's default. */
    private static final Duration ROUND = Resolver.FRESH.multipliedBy(128);

    private static final int LETTERS_VARIED_MAX = 7;

    private SystemNames() {}

    /** For the whole process. It has no effect after the first lookup. */
    public static void turnOffJvmCache() {
        Security.setProperty(CACHE_SECONDS, "0");
        Security.setProperty(FAILURE_CACHE_SECONDS, "0");
    }

    static List<InetAddress> lookUp(String host, boolean again) throws UnknownHostException {
        String spelling =
                again && !"0".equals(Security.getProperty(CACHE_SECONDS)) ? spell(host, System.nanoTime()) : host;
        try {
            return List.of(InetAddress.getAllByName(spelling));
        } catch (UnknownHostException unknown) {
            if (spelling.equals(host)) {
                throw unknown;
            }
            // An application may have installed a resolver that minds the case.
            return List.of(InetAddress.getAllByName(host));
        }
    }

    /** The spellings take equal turns, so a name with few letters gets a new one less often. */
    static String spell(String host, long nanoTime) {
        int letters = (int) Math.min(host.chars().filter(SystemNames::isLetter).count(), LETTERS_VARIED_MAX);
        long turn = Math.floorDiv(nanoTime, ROUND.toNanos() >> letters) & ((1 << letters) - 1);
        char[] spelling = host.toCharArray();
        for (int i = 0; turn != 0; i++) {
            if (isLetter(spelling[i])) {
                spelling[i] = (char) (spelling[i] ^ ((turn & 1) == 0 ? 0 : 'a' - 'A'));
                turn >>= 1;
            }
        }
        return new String(spelling);
    }

    private static boolean isLetter(int character) {
        return character < 128 && Character.isLetter(character);
    }
}
