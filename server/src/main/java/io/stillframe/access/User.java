package io.stillframe.access;

import io.stillframe.protocol.Key;
import java.util.List;

/**
 * What the cluster keeps of a named user.
 *
 * @param read prefixes of keys that it may read
 * @param write prefixes of keys that it may read and write
 * @param admin whether it may do all that the admin role may
 */
public record User(List<Key> read, List<Key> write, boolean admin, boolean revoked) {
    public static final User REVOKED = new User(List.of(), List.of(), false, true);

    public User {
        read = List.copyOf(read);
        write = List.copyOf(write);
    }
}
