package io.stillframe.access;

import io.stillframe.protocol.Key;
import java.util.function.Predicate;

/** A call's reply that tells of keys which its caller did not name. */
public interface NamesKeys {
    /** The same reply, with no trace of the other keys. */
    NamesKeys showingOnly(Predicate<Key> readable);
}
