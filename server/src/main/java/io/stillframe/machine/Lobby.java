package io.stillframe.machine;

import io.netty.channel.Channel;
import io.stillframe.environment.OpenFiles;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Where a port's new connections wait until they have said who they are. They may take the places that its clients leave
 * free, and a few more. Beyond that the oldest is closed, so sockets that stay silent keep nobody out. Any thread may use it.
 */
public final class Lobby {
    private static final int SPARE_PLACES_MAX = 256;

    private final int places;
    private final int sparePlaces = Math.clamp(OpenFiles.STRANGERS.max(), 1, SPARE_PLACES_MAX);
    private final SequencedSet<Channel> waiting = new LinkedHashSet<>();
    private int inside;

    /** Takes the number of clients that the port lets in. */
    public Lobby(int places) {
        this.places = places;
    }

    public void enter(Channel channel) {
        Channel oldest;
        synchronized (this) {
            waiting.add(channel);
            oldest = waiting.size() > Math.max(0, places - inside) + sparePlaces ? waiting.removeFirst() : null;
        }
        channel.closeFuture().addListener(_ -> forget(channel));
        if (oldest != null) {
            oldest.close();
        }
    }

    /** The connection has been let in, and is no longer closed to make room. */
    public void leave(Channel channel) {
        synchronized (this) {
            waiting.remove(channel);
            inside++;
        }
        channel.closeFuture().addListener(_ -> onClientGone());
    }

    private synchronized void forget(Channel channel) {
        waiting.remove(channel);
    }

    private synchronized void onClientGone() {
        inside--;
    }
}
