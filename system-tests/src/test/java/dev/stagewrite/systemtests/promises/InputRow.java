package dev.stagewrite.systemtests.promises;

import java.util.Base64;
import java.util.Random;

/** One row of the load's input. */
record InputRow(long id, long region, String shipment, String payload) {
  static final int REGION_COUNT = 3;

  /** The distance between the first ids of two files. All rows of a file have one region. */
  static final int IDS_PER_FILE = 10_000;

  private static final int SHIPMENT_COUNT = 4999;

  /** Returns the row with {@code id}, whose payload is incompressible. */
  static InputRow generateRow(long id, int payloadBytes) {
    byte[] payload = new byte[payloadBytes];
    new Random(id).nextBytes(payload);
    return new InputRow(
        id,
        id / IDS_PER_FILE % REGION_COUNT,
        "shipment-" + id % SHIPMENT_COUNT,
        Base64.getEncoder().encodeToString(payload));
  }
}
