#!/usr/bin/python3
"""Prints noise_vector.hpp: a handshake by dissononce, an independent Noise library, and two datagrams by OpenSSL."""

import hmac

from cryptography.hazmat.primitives.ciphers.aead import AESOCB3, ChaCha20Poly1305
from dissononce.cipher.chachapoly import ChaChaPolyCipher
from dissononce.dh.private import PrivateKey
from dissononce.dh.x25519.x25519 import X25519DH
from dissononce.extras.dh.dangerous.dh_nogen import NoGenDH
from dissononce.hash.sha256 import SHA256Hash
from dissononce.processing.handshakepatterns.interactive.IX import IXHandshakePattern
from dissononce.processing.impl.cipherstate import CipherState
from dissononce.processing.impl.handshakestate import HandshakeState
from dissononce.processing.impl.symmetricstate import SymmetricState
from dissononce.processing.modifiers.psk import PSKPatternModifier


def key(first_byte: int) -> bytes:
    return bytes([0, first_byte]) + bytes(30)


def derive(secret: bytes, purpose: bytes) -> bytes:
    return hmac.digest(secret, b"kestrel link 3 " + purpose, "sha256")


def begin(initiator: bool, static: int, ephemeral: int) -> HandshakeState:
    symmetric = SymmetricState(CipherState(ChaChaPolyCipher()), SHA256Hash())
    state = HandshakeState(symmetric, NoGenDH(X25519DH(), PrivateKey(key(ephemeral))))
    pattern = PSKPatternModifier(0).modify(IXHandshakePattern())
    own = X25519DH().generate_keypair(PrivateKey(key(static)))
    state.initialize(pattern, initiator, b"kestrel link 3", s=own, psks=(derive(key(9), b"handshake"),))
    return state


def datagram(cipher: type[AESOCB3 | ChaCha20Poly1305], name: bytes, split: CipherState, message: bytes) -> bytes:
    """Number 258 of those to index 5."""
    header = bytes([0x53, 5, 0, 2, 1, 0])
    nonce = bytes(4) + (258).to_bytes(5, "little") + header[:3]
    return header + bytes(cipher(derive(split._key, name)).encrypt(nonce, message, None))


def main() -> None:
    initiator, responder = begin(True, 1, 2), begin(False, 3, 4)
    first, second = bytearray(), bytearray()
    initiator.write_message(b"first", first)
    responder.read_message(bytes(first), bytearray())
    forwards, backwards = responder.write_message(b"second", second)
    values = {
        "kFirst": first,
        "kSecond": second,
        "kForwards": datagram(ChaCha20Poly1305, b"ChaChaPoly", forwards, b"third"),
        "kBackwardsAes": datagram(AESOCB3, b"AESOCB", backwards, b"fourth"),
    }
    print(f"// {initiator.protocol_name}, made by make_noise_vector.py.\n#pragma once\n")
    print("namespace kestrel::link::testing {\n")
    for name, value in values.items():
        print(f'constexpr const char* {name} = "{value.hex()}";')
    print("\n}  // namespace kestrel::link::testing")


if __name__ == "__main__":
    main()
