package io.stillframe.sim;

import java.security.Provider;
import java.security.SecureRandom;
import java.security.SecureRandomSpi;
import java.security.Security;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Makes encryption's salts follow a simulation's seed, since they change the sizes of files. Every other user of
 * {@link SecureRandom} still gets the system's numbers.
 */
final class SeededSalts extends Provider {
    private static final long serialVersionUID = 1;
    private static final SecureRandom SYSTEM = new SecureRandom();
    private static final ScopedValue<RandomGenerator> SEEDED = ScopedValue.newInstance();

    static {
        Security.insertProviderAt(new SeededSalts(), 1);
    }

    private SeededSalts() {
        super("SeededSalts", "1", "Random numbers that follow a simulation's seed");
        putService(new Service(this, "SecureRandom", "Seeded", Source.class.getName(), null, null) {
            @Override
            public Object newInstance(Object parameter) {
                return new Source();
            }
        });
    }

    static void during(long seed, Runnable simulation) {
        ScopedValue.where(SEEDED, new SplittableRandom(seed)).run(simulation);
    }

    private static final class Source extends SecureRandomSpi {
        private static final long serialVersionUID = 1;

        @Override
        protected void engineNextBytes(byte[] bytes) {
            (SEEDED.isBound() && isForSalt() ? SEEDED.get() : SYSTEM).nextBytes(bytes);
        }

        /** Others, such as temporary files and the setting up of ciphers, draw only in a process's first run. */
        private static boolean isForSalt() {
            List<String> callers = StackWalker.getInstance()
                    .walk(frames -> frames.map(StackWalker.StackFrame::getClassName)
                            .dropWhile(name -> name.equals(Source.class.getName()))
                            .limit(2)
                            .toList());
            return callers.getLast().startsWith("io.stillframe.archive.format.");
        }

        @Override
        protected void engineSetSeed(byte[] seed) {}

        @Override
        protected byte[] engineGenerateSeed(int bytes) {
            return SYSTEM.generateSeed(bytes);
        }
    }
}
