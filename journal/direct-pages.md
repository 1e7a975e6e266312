# Pages that go direct, and that change networks
