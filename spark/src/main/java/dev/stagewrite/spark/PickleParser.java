package dev.stagewrite.spark;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import net.razorvine.pickle.Opcodes;
import net.razorvine.pickle.PickleException;
import net.razorvine.pickle.PickleUtils;
import net.razorvine.pickle.Unpickler;

/** Parses a Python pickle into a graph, without constructing any of its objects. */
final class PickleParser extends Unpickler {
  enum Kind {
    /** The items are a module and a name. */
    GLOBAL,
    /** The items are a callable, its arguments, and then the object's elements and state. */
    CALL,
    LIST,
    /** The items are alternating keys and values. */
    DICT,
    SET
  }

  /** A value other than a scalar or a tuple, which is an array. It may contain itself. */
  static final class Node {
    final Kind kind;
    final List<Object> items;

    private Node(Kind kind, List<Object> items) {
      this.kind = kind;
      this.items = new ArrayList<>(items);
    }
  }

  /** An opcode creates at most one object, so this bounds the heap that a large pickle needs. */
  private static final int MAXIMUM_OPCODE_COUNT = 2_000_000;

  private static final int SMALL_PICKLE_SIZE_BYTES = 4 << 20;

  private final List<Node> calls = new ArrayList<>();
  private int remainingOpcodeCount;

  /** Returns empty unless {@code bytes} are a pickle of protocol 4 or 5, as PySpark writes. */
  Optional<Object> parsePickle(byte[] bytes) {
    if (bytes.length < 2 || bytes[0] != (byte) Opcodes.PROTO || bytes[1] < 4 || bytes[1] > 5) {
      return Optional.empty();
    }
    remainingOpcodeCount =
        bytes.length <= SMALL_PICKLE_SIZE_BYTES ? bytes.length : MAXIMUM_OPCODE_COUNT;
    try {
      return Optional.ofNullable(loads(bytes));
    } catch (IOException | PickleException e) {
      return Optional.empty();
    }
  }

  List<Node> getCalls() {
    return calls;
  }

  @Override
  protected Object dispatch(short opcode) throws IOException {
    if (remainingOpcodeCount-- == 0) {
      throw new PickleException("The pickle exceeds opcodeCount=" + MAXIMUM_OPCODE_COUNT);
    }
    switch (opcode) {
      case Opcodes.STACK_GLOBAL -> stack.add(new Node(Kind.GLOBAL, popItems(2)));
      case Opcodes.REDUCE, Opcodes.NEWOBJ -> pushCall(popItems(2));
      case Opcodes.NEWOBJ_EX -> pushCall(popItems(3));
      case Opcodes.SHORT_BINUNICODE -> pushText(PickleUtils.readbyte(input));
      case Opcodes.BINUNICODE ->
          pushText(PickleUtils.bytes_to_integer(PickleUtils.readbytes(input, 4)));
      case Opcodes.POP -> applyStateSetter(stack.pop());
      case Opcodes.EMPTY_LIST -> stack.add(new Node(Kind.LIST, List.of()));
      case Opcodes.EMPTY_DICT -> stack.add(new Node(Kind.DICT, List.of()));
      case Opcodes.EMPTY_SET -> stack.add(new Node(Kind.SET, List.of()));
      case Opcodes.FROZENSET -> stack.add(new Node(Kind.SET, stack.pop_all_since_marker()));
      case Opcodes.APPEND, Opcodes.BUILD -> appendItems(popItems(1));
      case Opcodes.SETITEM -> appendItems(popItems(2));
      case Opcodes.APPENDS, Opcodes.SETITEMS, Opcodes.ADDITEMS ->
          appendItems(stack.pop_all_since_marker());
      default -> {
        return super.dispatch(opcode);
      }
    }
    return NO_RETURN_VALUE;
  }

  /** Decoding UTF-8 would make all lone surrogates equal. */
  private void pushText(int sizeBytes) throws IOException {
    stack.add(new String(PickleUtils.readbytes(input, sizeBytes), ISO_8859_1));
  }

  /**
   * A function gets its captured values from a call {@code setter(function, state)}, whose result
   * is discarded.
   */
  private static void applyStateSetter(Object discarded) {
    if (discarded instanceof Node call
        && call.kind == Kind.CALL
        && call.items.get(1) instanceof Object[] arguments
        && arguments.length == 2
        && arguments[0] instanceof Node target) {
      target.items.add(call);
    }
  }

  private void pushCall(List<Object> items) {
    Node call = new Node(Kind.CALL, items);
    calls.add(call);
    stack.add(call);
  }

  private void appendItems(List<Object> items) {
    ((Node) stack.peek()).items.addAll(items);
  }

  private List<Object> popItems(int count) {
    List<Object> items = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      items.add(stack.pop());
    }
    Collections.reverse(items);
    return items;
  }
}
