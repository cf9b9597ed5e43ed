package io.stillframe.feed;

import io.stillframe.protocol.Call;
import io.stillframe.protocol.ChangePage;
import io.stillframe.protocol.ReadChanges;

/**
 * Asks for an empty page whose cursor is where the given call starts. It reads nothing, so it waits for no export. A
 * gateway sends it only to its own node.
 */
public record FindFeedStart(ReadChanges call) implements Call<ChangePage> {}
