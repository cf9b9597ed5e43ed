package io.stillframe.rpc.server;

/**
 * Counts the applications that come through another node, against those that still come directly. A connection that has
 * been cut may seem open for minutes, so a direct one counts only once it has been heard since the first relayed one
 * came. Any thread may use it.
 */
public final class ClientReach {
    private static final int NEVER = 0;

    /** Rises whenever a relayed connection opens while there is no other. */
    private volatile int episode = NEVER;

    private int relayed;
    private int direct;

    /** One application's connection, for use on that connection's loop. */
    final class Client {
        private int heardIn = NEVER;
        private boolean isRelayed;

        void onHeard() {
            if (heardIn != episode && !isRelayed) {
                synchronized (ClientReach.this) {
                    heardIn = episode;
                    direct++;
                }
            }
        }

        void onRelayed() {
            synchronized (ClientReach.this) {
                onClosed();
                isRelayed = true;
                if (relayed++ == 0) {
                    episode++;
                    direct = 0;
                }
            }
        }

        void onClosed() {
            synchronized (ClientReach.this) {
                relayed -= isRelayed ? 1 : 0;
                direct -= heardIn == episode && heardIn != NEVER ? 1 : 0;
                isRelayed = false;
                heardIn = NEVER;
            }
        }
    }

    public synchronized int relayedPercent() {
        return relayed == 0 ? 0 : 100 * relayed / (relayed + direct);
    }
}
